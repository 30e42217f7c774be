#include <csignal>
#include <nlohmann/json.hpp>

#include "server/cluster/cluster_supervisor.h"
#include "server/cluster/launcher.h"
#include "server/config/secrets.h"
#include "tests/cluster/cluster_fixture.h"

namespace localemix {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class ClusterCommandTest : public ClusterFixture {
 protected:
  void TearDown() override { RunCommand("localemix cluster down"); }

  // Counts the processes whose arguments name a file of this test.
  int CountServerProcesses() const {
    int count = 0;
    for (const fs::directory_entry& entry : fs::directory_iterator("/proc")) {
      const std::string arguments = ReadFile(entry.path() / "cmdline").value_or("");
      count += arguments.find(GetPath(".localemix")) == std::string::npos ? 0 : 1;
    }
    return count;
  }

  std::vector<std::string> GetStates(int expected_status) {
    const std::string output =
        RunCommand("localemix cluster status --json 2>/dev/null", expected_status);
    const nlohmann::json status = nlohmann::json::parse(output);
    std::vector<std::string> states;
    for (const nlohmann::json& process : status.at("processes"))
      states.push_back(process.at("state"));
    return states;
  }
};

TEST_F(ClusterCommandTest, StartsTwelveSitesWithoutConfigurationAndLeavesNothing) {
  EXPECT_THAT(RunCommand("localemix cluster status", 1), HasSubstr("run `localemix cluster up`"));
  EXPECT_THAT(RunCommand("localemix cluster up"), HasSubstr("22 of 22 processes are ready"));
  EXPECT_EQ(CountServerProcesses(), 22 + 5);  // Each etcd supervisor has a child.
  EXPECT_THAT(RunCommand("localemix cluster up", 1), HasSubstr("already running"));
  EXPECT_THAT(GetStates(0), testing::Each("ready"));
  RunCommand("localemix cluster down --erase");
  EXPECT_EQ(CountServerProcesses(), 0);
  EXPECT_FALSE(fs::exists(GetPath(".localemix")));
}

TEST_F(ClusterCommandTest, KilledSupervisorLeavesNoProcessAndTheClusterStartsAgain) {
  StartCluster("--sites A,B,C");
  RunCommand("localemix cluster pause B");
  kill(supervisor->process.GetProcessId(), SIGKILL);
  EXPECT_TRUE(WaitUntil([&] { return CountServerProcesses() == 0; }, 10s));
  supervisor.reset();
  EXPECT_THAT(RunCommand("localemix cluster up --sites A", 1), HasSubstr("the options differ"));
  EXPECT_THAT(RunCommand("localemix cluster up"), HasSubstr("9 of 9 processes are ready"));
}

TEST_F(ClusterCommandTest, QuotesTheErrorOfAProcessThatFailsToStart) {
  const ClusterLayout layout = StartCluster("--sites A");
  const std::string port = std::to_string(layout.processes[0].listen.port);
  EXPECT_THAT(
      RunCommand("localemix cluster up --state-directory b --sites A --first-port " + port, 1),
      HasSubstr("Address already in use"));
}

TEST_F(ClusterCommandTest, RefusesLatin1NamesAndKeepsRunning) {
  const std::string name = "Bogot\xE1";  // Ends inside a UTF-8 sequence.
  EXPECT_THAT(RunCommand("localemix cluster up --sites " + name, 1), HasSubstr("not valid UTF-8"));
  StartCluster("--sites A");
  EXPECT_THAT(RunCommand("localemix admin site add " + name, 1), HasSubstr("not valid UTF-8"));
  EXPECT_THAT(GetStates(0), testing::Each("ready"));
}

TEST_F(ClusterCommandTest, LeadingZerosAreNotOctal) {
  const std::string address = FormatAddress(StartCluster("--sites A").processes[0].listen);
  RunCommand("localemix admin member add 1 --site A --capacity 0700 --peer-address " + address +
             " --client-address " + address);
  EXPECT_THAT(RunCommand("localemix admin map --json"), HasSubstr(R"("capacity": 700)"));
  EXPECT_THAT(RunCommand("localemix keys rotate --activation-seconds 0600 --overlap-seconds 010"),
              HasSubstr("sign in 600 s, and the old keys expire 10 s later"));
}

TEST_F(ClusterCommandTest, StatusAnswersWhileAMixerDrains) {
  const ClusterLayout layout = StartCluster("--sites A");
  // No other mixer can take this listener, so the drain takes its whole timeout.
  const RunningProgram speaker = StartSpeaker("--player-id 7");
  const RunningProgram stop = StartCommand("localemix cluster stop mixer-1");
  ASSERT_TRUE(WaitUntil(
      [&] { return FetchReadiness(layout, layout.processes[0]) == ServerReadiness::kDraining; },
      60s));
  EXPECT_EQ(GetStates(1).at(0), "draining");
  kill(FetchProcessIds(layout).value().at("mixer-1"), SIGKILL);
  stop.ExpectExit(0);
}

TEST_F(ClusterCommandTest, KillsAndStartsASite) {
  StartCluster("--sites A,B");
  EXPECT_THAT(RunCommand("localemix cluster kill A Mars", 1), HasSubstr("target \"Mars\""));
  RunCommand("localemix cluster kill b");
  EXPECT_THAT(GetStates(1), testing::ElementsAre("ready", "down", "ready", "ready"));
  RunCommand("localemix cluster start all");
  EXPECT_TRUE(WaitUntilReady());
}

TEST_F(ClusterCommandTest, VoiceSurvivesAKeyRotationAndARollingRestart) {
  const ClusterLayout layout = StartCluster("--sites A,B,C");
  const RunningProgram speaker = StartSpeaker("--player-id 7");
  RunCommand("localemix keys rotate --activation-seconds 2");
  const KeyRing keys = LoadSecrets(layout.GetSecretsDirectory()).value().token_keys;
  ASSERT_TRUE(WaitUntil([&] { return keys.FindSigningKey(ReadWallClock())->id == 2; }, 10s));
  ExpectVoice("--site A");
  ExpectVoice("--site B");

  RunCommand("localemix cluster restart all");
  for (const ProcessLayout& mixer : layout.GetProcesses(ProcessRole::kMixer)) {
    EXPECT_THAT(ReadFile(layout.GetLogFile(mixer)).value(),
                HasSubstr(R"("mixer_stopped","attachment_count":0)"));
  }
  ExpectVoice("--site C");
}

}  // namespace
}  // namespace localemix
