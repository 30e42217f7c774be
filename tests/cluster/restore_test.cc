#include <fmt/core.h>

#include "server/etcd/etcd_transaction.h"
#include "tests/cluster/cluster_fixture.h"

namespace localemix {
namespace {

using RestoreTest = ClusterFixture;
using testing::HasSubstr;

TEST_F(RestoreTest, RestoresSanctionsAndSettingsOntoAClusterWithOtherAddresses) {
  StartCluster("--sites A,B,C");
  RunCommand("localemix admin ban 7");
  RunCommand("localemix admin set-world --hearing-range 25");
  RunCommand("localemix admin backup map.backup");
  RunCommand("localemix cluster down --erase");

  StartCluster("--sites A,B,C --hosts 127.0.0.2");
  RunCommand("localemix admin restore map.backup");
  RunCommand("localemix admin mute 8");
  EXPECT_THAT(RunCommand("localemix admin map"), testing::ContainsRegex("hearing_range +25"));
  EXPECT_THAT(RunCommand("localemix talk --player-id 9 --seconds 0.1"),
              HasSubstr("state=connected"));
  EXPECT_THAT(RunCommand("localemix talk --player-id 7 --seconds 0.1", 1), HasSubstr("banned"));
}

TEST_F(RestoreTest, ADeploymentWithTheSameAddressesAndNewSecretsKeepsItsClientAddresses) {
  const ClusterLayout layout = StartCluster("--sites A");
  const std::string set_address = fmt::format(
      "localemix admin member add 1 --site A --capacity 700 --peer-address {} --client-address ",
      FormatAddress(layout.processes[0].peer_address));
  RunCommand(set_address + "127.0.1.1:7400");
  RunCommand("localemix admin backup map.backup");
  RunCommand("localemix cluster down --erase");

  ASSERT_TRUE(WriteCluster(layout));
  StartCluster("");
  RunCommand(set_address + "127.0.2.1:7400");
  RunCommand("localemix admin restore map.backup");
  EXPECT_THAT(RunCommand("localemix admin map"), HasSubstr("127.0.2.1:7400"));
}

TEST_F(RestoreTest, BackupOfAClusterThatLostItsMapDoesNotOverwriteANewerOne) {
  StartCluster("--sites A");
  RunCommand("localemix admin backup map.backup");
  RunCommand("localemix admin backup map.backup");
  // Outruns the epochs that a new cluster commits by itself.
  for (int player_id = 1; player_id <= 20; ++player_id) {
    RunCommand("localemix admin ban " + std::to_string(player_id));
  }
  RunCommand("localemix admin backup map.backup");
  const std::string backup = ReadFile(GetPath("map.backup")).value();
  RunCommand("localemix cluster down --erase");

  StartCluster("--sites A");
  EXPECT_THAT(RunCommand("localemix admin backup --linearizable false map.backup", 1),
              HasSubstr("refusing to overwrite map.backup"));
  EXPECT_EQ(ReadFile(GetPath("map.backup")).value(), backup);
  RunCommand("localemix admin restore map.backup");
  RunCommand("localemix admin backup map.backup");
}

TEST_F(RestoreTest, OutputReachesItsDestinationOrTheCommandFails) {
  StartCluster("--sites A");
  for (const std::string command :
       {"keys bearer-token monitoring", "token --player-id 1", "admin sanctions --json"}) {
    EXPECT_THAT(RunCommand("localemix " + command + " > /dev/full", 1),
                HasSubstr("cannot write to standard output"));
  }
  RunCommand("mkfifo fifo");
  EXPECT_THAT(RunCommand("localemix admin backup fifo", 1), HasSubstr("not a regular file"));

  RunCommand("ln -s target.backup link.backup");
  RunCommand("localemix admin backup link.backup");
  RunCommand("localemix admin ban 7");
  RunCommand("localemix admin backup link.backup");
  EXPECT_TRUE(std::filesystem::is_symlink(GetPath("link.backup")));
  RunCommand("localemix admin restore target.backup");
  EXPECT_THAT(RunCommand("localemix admin sanctions --json"), HasSubstr(R"("is_banned": true)"));
}

TEST_F(RestoreTest, ControllerReportsACorruptStore) {
  const ClusterLayout layout = StartCluster("--sites A");
  EtcdClient client(
      {{layout.GetProcesses(ProcessRole::kEtcd)[0].http_listen}, layout.GetSecretsDirectory(), 3s});
  ASSERT_TRUE(RunTransaction(client, {.puts = {{"/localemix/epoch", "999999"}}}));
  const auto is_reported = [&] {
    return RunCommand("sh -c 'localemix cluster status || true'").find("etcd-corrupt") !=
           std::string::npos;
  };
  EXPECT_TRUE(WaitUntil(is_reported, 30s));
}

}  // namespace
}  // namespace localemix
