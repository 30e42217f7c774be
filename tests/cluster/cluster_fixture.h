#pragma once

#include "server/cluster/cluster_layout.h"
#include "server/config/secrets.h"
#include "server/http/http_client.h"
#include "tests/support/free_address.h"
#include "tests/support/program_fixture.h"

namespace localemix {

inline std::string FetchMetrics(const ClusterLayout& layout, const ProcessLayout& process) {
  const std::string token = LoadSecrets(layout.GetSecretsDirectory()).value().admin_token;
  return SendHttpRequest({.server = process.http_listen,
                          .path = "/metrics",
                          .bearer_token = token,
                          .ca_file = layout.GetSecretsDirectory() / kCaCertificateFile})
      .value_or(HttpResponse{})
      .body;
}

// Runs `localemix cluster up` in the foreground, so that no process outlives the test.
class ClusterFixture : public ProgramFixture {
 protected:
  // Returns the output.
  std::string RunCommand(const std::string& command, int expected_status = 0) {
    return StartCommand(command).ExpectExit(expected_status);
  }

  ClusterLayout StartCluster(const std::string& flags) {
    supervisor = StartCommand("localemix cluster up --foreground " + flags);
    supervisor->ExpectOutput("processes are ready");
    return LoadCluster(GetPath(".localemix")).value();
  }

  bool WaitUntilReady() {
    return WaitUntil(
        [&] { return StartCommand("localemix cluster status").process.WaitForExit(60s) == 0; },
        60s);
  }

  RunningProgram StartSpeaker(const std::string& flags) {
    if (!std::filesystem::exists(GetPath("speech.wav"))) {
      RunCommand("espeak-ng -w speech.wav 'One two three four five six seven eight'");
    }
    RunningProgram speaker = StartCommand("localemix talk --play speech.wav --loop " + flags);
    speaker.ExpectOutput("state=connected");
    return speaker;
  }

  // Joins beside the speaker with player ID 7, and waits for that voice.
  RunningProgram ExpectVoice(const std::string& flags) {
    RunningProgram listener = StartCommand("localemix talk --position 3,0,0 " + flags);
    listener.ExpectOutput("speaker_level player_id=7");
    return listener;
  }

  std::optional<RunningProgram> supervisor;
};

}  // namespace localemix
