// Follows docs/deployment.md and docs/runbook.md, with loopback addresses as the hosts.

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/text.h"
#include "map/map_backup.h"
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

TEST_F(DeploymentTest, ARotatedKeySignsOnlyAfterEveryServerHasLoadedIt) {
  const auto get_signing_key_id = [&] {
    const Secrets secrets = LoadSecrets(GetPath(".localemix/secrets")).value();
    return secrets.token_keys.FindSigningKey(ReadWallClock() + 24h)->id;
  };
  const auto copy_keys = [&](const std::string& host) {
    RunCommand(fmt::format("cp .localemix/secrets/*.keys {}/secrets", host));
    RunCommand("localemix cluster reload all --state-directory " + host);
  };
  RunCommand("localemix keys rotate --activation-seconds 1");
  EXPECT_EQ(get_signing_key_id(), 1);
  copy_keys("127.0.0.2");
  copy_keys("127.0.0.3");
  EXPECT_THAT(RunCommand("localemix keys activate --allow-unreachable", 1), HasSubstr("mixer-3"));
  copy_keys("127.0.0.4");
  RunCommand("localemix cluster stop mixer-3 --state-directory 127.0.0.4");
  EXPECT_THAT(RunCommand("localemix keys activate", 1), HasSubstr("no answer from mixer-3"));
  EXPECT_EQ(get_signing_key_id(), 1);

  RunCommand("localemix cluster start mixer-3 --state-directory 127.0.0.4");
  RunCommand("localemix cluster wait mixer-3");
  RunCommand("localemix keys activate --activation-seconds 1");
  EXPECT_EQ(get_signing_key_id(), 2);
  copy_keys("127.0.0.2");  // The other hosts accept the key without its activation.
  SleepUntil(ReadClock() + 2s);
  const RunningProgram speaker = StartSpeaker("--player-id 7 --site A");
  ExpectVoice("--site C");
}

TEST_F(DeploymentTest, AHostWithOnlyAMixerCannotUseTheAdminApi) {
  RunCommand("localemix cluster add-mixer --site D --host 127.0.0.5");
  StartHost("127.0.0.5");
  RunCommand("grep -r --file .localemix/secrets/admin.token 127.0.0.5", 1);
  EXPECT_THAT(
      RunCommand("localemix admin ban 7 --admin-token-file 127.0.0.5/secrets/monitoring.token", 1),
      HasSubstr("does not permit"));

  const ClusterLayout layout = LoadCluster(GetPath(".localemix")).value();
  const auto fetch_status = [&](const std::string& token) {
    return SendHttpRequest({.server = layout.processes.back().http_listen,
                            .path = "/metrics",
                            .bearer_token = token,
                            .ca_file = layout.GetSecretsDirectory() / kCaCertificateFile})
        .value()
        .status;
  };
  const Secrets secrets = LoadSecrets(layout.GetSecretsDirectory()).value();
  EXPECT_EQ(fetch_status(secrets.admin_token), 200);
  EXPECT_EQ(fetch_status(secrets.monitoring_token), 200);
  EXPECT_EQ(fetch_status(GenerateBearerToken()), 401);
  EXPECT_EQ(fetch_status(""), 401);
}

TEST_F(DeploymentTest, EveryControllerBacksUpTheMapAndARestoreCanBeUndone) {
  RunCommand("localemix admin backup old.backup");
  RunCommand("localemix admin ban 7");
  for (const char* directory :
       {"127.0.0.2/controller-4", "127.0.0.3/controller-5", "127.0.0.4/controller-6"}) {
    const auto has_ban = [](const std::filesystem::path& file) {
      const Result<MapChange> backup = DecodeBackup(ToByteView(ReadFile(file).value_or("")));
      return backup && backup->sanctions.upserted.size() == 1;
    };
    EXPECT_TRUE(WaitUntil(
        [&] {
          return std::ranges::any_of(ListDirectory(GetPath(directory) / "backups").value(),
                                     has_ban);
        },
        30s))
        << directory;
  }

  const auto response =
      nlohmann::json::parse(RunCommand("localemix admin restore old.backup --json"));
  EXPECT_THAT(RunCommand("localemix admin sanctions --json"), testing::Not(HasSubstr("is_banned")));
  RunCommand("localemix admin restore " + response.at("replaced_map_file").get<std::string>());
  EXPECT_THAT(RunCommand("localemix admin sanctions --json"), HasSubstr(R"("is_banned": true)"));
}

TEST_F(DeploymentTest, StateDirectoryStaysUsableForAReplacedHost) {
  EXPECT_THAT(RunCommand("localemix keys rotate --json"), HasSubstr(R"("new_keys_sign_from":)"));
  EXPECT_THAT(RunCommand("localemix cluster down --erase", 1), HasSubstr("ca.key"));
  RunCommand("cmp .localemix/secrets/peer.keys .localemix/hosts/127.0.0.3/secrets/peer.keys");
}

}  // namespace
}  // namespace localemix
