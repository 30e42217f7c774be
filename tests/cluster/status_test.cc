// `cluster status`, the metrics and the errors name the cause whenever joins or changes fail.

#include <fmt/format.h>
#include <sys/resource.h>

#include <nlohmann/json.hpp>

#include "server/cluster/cluster_supervisor.h"
#include "server/cluster/launcher.h"
#include "server/config/key_rotation.h"
#include "server/etcd/etcd_membership.h"
#include "tests/cluster/cluster_fixture.h"
#include "tests/server/raw_connection.h"

namespace localemix {
namespace {

using testing::HasSubstr;

class StatusTest : public ClusterFixture {
 protected:
  void ExpectState(const std::string& name, const std::string& state, int expected_status) {
    std::string output;
    const auto has_state = [&] {
      const RunningProgram status = StartCommand("localemix cluster status");
      const std::optional<int> exit_status = status.process.WaitForExit(60s);
      output = status.ReadOutput();
      return exit_status == expected_status &&
             testing::Value(output, testing::ContainsRegex(name + " +A +" + state));
    };
    EXPECT_TRUE(WaitUntil(has_state, 60s)) << output;
  }

  void ExpectMetric(const std::string& sample) {
    EXPECT_TRUE(WaitUntil(
        [&] { return FetchMetrics(layout, controller).find(sample) != std::string::npos; }, 60s))
        << sample;
  }

  void SetSpaceAlarm(const std::string& action) {
    EtcdMembership member(etcd.http_listen, layout.GetSecretsDirectory());
    const std::string id = std::to_string(member.ListMembers().value().at(0).id);
    ASSERT_TRUE(member.GetClient().CallMethod(
        "/v3/maintenance/alarm", {{"action", action}, {"alarm", "NOSPACE"}, {"memberID", id}}));
  }

  const ClusterLayout layout = StartCluster("--sites A,B,C");
  const ProcessLayout controller = layout.GetProcesses(ProcessRole::kController).at(0);
  const ProcessLayout etcd = layout.GetProcesses(ProcessRole::kEtcd).at(0);
};

TEST_F(StatusTest, NamesTheSpaceAlarmAndADeadMember) {
  SetSpaceAlarm("ACTIVATE");
  EXPECT_THAT(RunCommand("localemix admin mute 1", 1), HasSubstr("database space exceeded"));
  ExpectState(controller.name, "etcd-read-only", 1);
  ExpectMetric(R"(localemix_state{state="etcd-read-only"} 1)");
  SetSpaceAlarm("DEACTIVATE");
  ExpectState(controller.name, "ready", 0);
  RunCommand("localemix admin mute 1");

  const std::string series =
      fmt::format(R"(etcd_member_up{{member="{}"}})", FormatAddress(etcd.http_listen));
  ExpectMetric(series + " 1");
  RunCommand("localemix cluster kill " + etcd.name);
  ExpectMetric(series + " 0");
}

TEST_F(StatusTest, NamesLostDataAndStartsForARestore) {
  RunCommand("localemix admin ban 7");
  RunCommand("localemix admin backup map.backup");
  ASSERT_TRUE(WaitUntil(
      [&] { return std::filesystem::exists(GetPath(".localemix/mixer-1/data/epoch")); }, 60s));
  RunCommand("localemix cluster wipe etcd");
  RunCommand("localemix cluster down");
  StartCluster("");
  ExpectState(controller.name, "etcd-lost-data", 1);
  EXPECT_THAT(RunCommand("localemix admin mute 1", 1), HasSubstr("has lost data"));
  RunCommand("localemix admin restore map.backup");
  ExpectState(controller.name, "ready", 0);
}

TEST_F(StatusTest, RollingRestartPassesADrainedMixerAndANewAdminToken) {
  RunCommand("localemix admin member drain 1");
  ExpectState("mixer-1", "draining", 0);
  ASSERT_TRUE(
      WriteFileAtomically(layout.GetSecretsDirectory() / kAdminTokenFile, GenerateBearerToken()));
  RunCommand("localemix cluster restart all");
  ExpectState("mixer-1", "draining", 0);
  RunCommand("localemix admin member drain 2");
  RunCommand("localemix admin member drain 3");
  ExpectState("mixer-1", "draining", 1);
}

TEST_F(StatusTest, RefusesToReloadAKeyFileThatWasCutShort) {
  const std::filesystem::path file = layout.GetSecretsDirectory() / kPeerKeysFile;
  ASSERT_TRUE(AddPendingKeys(layout.GetSecretsDirectory(), ReadWallClock()));
  ASSERT_TRUE(ActivatePendingKeys(layout.GetSecretsDirectory(), ReadWallClock(), {}));
  const std::string keys = ReadFile(file).value();
  ASSERT_TRUE(WriteFileAtomically(file, keys.substr(0, keys.find("\n2 ") - 3)));
  RunCommand("localemix cluster reload mixer-1");
  std::string log;
  const auto has_refused = [&] {
    log = ReadFile(layout.GetLogFile(layout.processes[0])).value();
    return log.find("key_reload_failed") != std::string::npos;
  };
  EXPECT_TRUE(WaitUntil(has_refused, 60s));
  EXPECT_THAT(log, HasSubstr("peer.keys: no key"));
  ExpectState("mixer-1", "ready", 0);
  RunCommand("localemix cluster kill B C");
  ExpectState("mixer-1", "isolated", 1);
}

TEST_F(StatusTest, BootstrapAddressesFollowTheAdvertisedAddress) {
  const std::string address = FormatAddress(ReserveFreeAddress());
  RunCommand(fmt::format(
      "localemix admin member add 1 --site A --capacity 9 --peer-address {} --client-address {}",
      FormatAddress(layout.processes[0].peer_address), address));
  EXPECT_TRUE(WaitUntil(
      [&] {
        return RunCommand("localemix cluster status --json").find(address) != std::string::npos;
      },
      60s));
}

TEST_F(StatusTest, BootstrapAddressesAreThoseOfTheMapOrTheCommandFails) {
  const std::string address = FormatAddress(ReserveFreeAddress());
  RunCommand(fmt::format(
      "localemix admin member add 20 --site A --capacity 9 --peer-address {0} --client-address {0}",
      address));
  RunCommand("localemix cluster stop mixer-3");
  RunCommand("localemix admin member remove 3");
  const auto status =
      nlohmann::json::parse(RunCommand("localemix cluster status --json 2>/dev/null", 1));
  EXPECT_THAT(status.at("bootstrap_addresses"),
              testing::UnorderedElementsAre(FormatAddress(layout.processes[0].listen),
                                            FormatAddress(layout.processes[1].listen), address));
}

TEST_F(StatusTest, PrintsNoBootstrapAddressesWithoutAccessToTheMap) {
  ASSERT_TRUE(
      WriteFileAtomically(layout.GetSecretsDirectory() / kAdminTokenFile, GenerateBearerToken()));
  EXPECT_THAT(RunCommand("localemix cluster status --json", 1),
              testing::AllOf(HasSubstr("cannot read bootstrap_addresses"),
                             testing::Not(HasSubstr(R"("bootstrap_addresses")"))));
  EXPECT_TRUE(WaitUntilReady());
}

TEST_F(StatusTest, AnswersHealthChecksAtTheLimitOfOpenFiles) {
  const pid_t process_id = FetchProcessIds(layout).value().at("mixer-1");
  const rlimit limit{128, 128};
  ASSERT_EQ(prlimit(process_id, RLIMIT_NOFILE, &limit, nullptr), 0);
  const Address address = layout.processes[0].http_listen;
  std::vector<FileDescriptor> connections;
  while (connections.size() < 200) connections.push_back(OpenConnection(address));
  EXPECT_TRUE(SendHttpRequest({.server = address, .path = "/healthz"}));
}

TEST_F(StatusTest, FailsWhileAMixerOutsideTheMapRuns) {
  RunCommand("localemix admin member remove 1");
  ExpectState("mixer-1", "not-member", 1);
}

TEST_F(StatusTest, FailsWhileAControllerOutsideTheMapRuns) {
  const auto status = nlohmann::json::parse(RunCommand("localemix admin status --json"));
  const bool is_first_leader = status.at("leader") == ToInteger(controller.node_id);
  const ProcessLayout follower =
      layout.GetProcesses(ProcessRole::kController).at(is_first_leader ? 1 : 0);
  RunCommand(fmt::format("localemix admin member remove {}", ToInteger(follower.node_id)));
  EXPECT_TRUE(WaitUntil(
      [&] { return FetchReadiness(layout, follower) == ServerReadiness::kNotMember; }, 60s));
  RunCommand("localemix cluster status", 1);
}

TEST_F(StatusTest, StartsAndRestartsWithAMixerOutsideTheMap) {
  RunCommand("localemix cluster stop mixer-1");
  RunCommand("localemix admin member remove 1");
  RunCommand("localemix cluster down");
  StartCluster("");
  ASSERT_FALSE(HasFailure());
  RunCommand("localemix cluster restart mixer-1");
  RunCommand("localemix cluster remove-mixer mixer-1");
  EXPECT_TRUE(WaitUntilReady());
}

}  // namespace
}  // namespace localemix
