// Follows docs/deployment.md and docs/runbook.md, with loopback addresses as the hosts.

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "tests/cluster/deployment_fixture.h"

namespace localemix {
namespace {

using testing::HasSubstr;

using DeploymentTest = DeploymentFixture;

TEST_F(DeploymentTest, DirectoriesOfThreeHostsFormOneCluster) {
  const RunningProgram speaker = StartSpeaker("--player-id 7 --site A");
  ExpectVoice("--site C");
}

TEST_F(DeploymentTest, ProcessCommandsActOnlyOnTheirOwnHost) {
  EXPECT_THAT(RunCommand("localemix cluster restart B --state-directory 127.0.0.2", 1),
              HasSubstr(R"(target "B" is on another host)"));
  EXPECT_EQ(RunCommand("localemix cluster reload mixer --state-directory 127.0.0.2"),
            "reload mixer-1: done\n");
}

TEST_F(DeploymentTest, AdminCommandSkipsTwoUnresponsiveControllers) {
  RunCommand("localemix cluster pause controller --state-directory 127.0.0.2");
  const auto controllers =
      LoadCluster(GetPath(".localemix")).value().GetProcesses(ProcessRole::kController);
  EXPECT_THAT(RunCommand(fmt::format("localemix admin map --json --controllers {0},{0},{1}",
                                     FormatAddress(controllers[0].http_listen),
                                     FormatAddress(controllers[1].http_listen))),
              HasSubstr("epoch"));
}

TEST_F(DeploymentTest, AdminApiNeedsTls) {
  const ClusterLayout layout = LoadCluster(GetPath(".localemix")).value();
  const std::string address =
      FormatAddress(layout.GetProcesses(ProcessRole::kController)[0].http_listen);
  const std::string curl = "curl --silent --fail --noproxy '*' --cacert .localemix/secrets/ca.crt";
  EXPECT_EQ(RunCommand(fmt::format("{} https://{}/healthz", curl, address)), "ok\n");
  EXPECT_GT(
      StartCommand(fmt::format("{} http://{}/healthz", curl, address)).process.WaitForExit(60s), 0);
  EXPECT_THAT(RunCommand("localemix admin dashboard"), HasSubstr("https://" + address));

  const std::string command =
      "localemix admin mute 7 --state-directory none "
      "--admin-token-file .localemix/secrets/admin.token --controllers " +
      address;
  EXPECT_THAT(RunCommand(command, 1), HasSubstr("--ca-file"));
  RunCommand(command + " --ca-file .localemix/secrets/ca.crt");
}

TEST_F(DeploymentTest, AddsAndRemovesAMixerInANewSite) {
  EXPECT_THAT(RunCommand("localemix cluster add-mixer --site D --host 127.0.0.5"),
              HasSubstr("localemix-mixer@10"));
  StartHost("127.0.0.5");
  ASSERT_TRUE(WaitUntilReady());
  const RunningProgram speaker = StartSpeaker("--player-id 7 --site d");
  speaker.ExpectOutput("mixer_id=10");
  ExpectVoice("--site A");

  RunCommand("localemix cluster add-mixer --site A --host 127.0.0.2");
  const RunningProgram second_mixer =
      StartCommand("localemix mixer --config .localemix/hosts/127.0.0.2/mixer-11/config.toml");
  EXPECT_THAT(RunCommand("localemix cluster remove-mixer mixer-10", 1), HasSubstr("is serving"));
  EXPECT_THAT(RunCommand("localemix cluster remove-mixer etcd-7", 1), HasSubstr("no mixer named"));
  RunCommand("localemix cluster stop mixer-10 --state-directory 127.0.0.5");
  RunCommand("localemix cluster remove-mixer mixer-10");
  EXPECT_TRUE(WaitUntilReady());
  EXPECT_THAT(RunCommand("localemix cluster status"), HasSubstr("10 of 10 processes"));
  RunCommand("localemix admin site remove D");
  EXPECT_THAT(RunCommand("localemix talk --site D", 1), HasSubstr("expected one of A, B, C"));
  ExpectVoice("--site A");
}

TEST_F(DeploymentTest, StateDirectoryStaysUsableForAReplacedHost) {
  EXPECT_THAT(RunCommand("localemix keys rotate --json"), HasSubstr(R"("new_keys_sign_from":)"));
  EXPECT_THAT(RunCommand("localemix cluster down --erase", 1), HasSubstr("ca.key"));
  RunCommand("cmp .localemix/secrets/peer.keys .localemix/hosts/127.0.0.3/secrets/peer.keys");
}

}  // namespace
}  // namespace localemix
