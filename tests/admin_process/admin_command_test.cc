#include <nlohmann/json.hpp>

#include "net/udp_socket.h"
#include "server/admin/admin_api.h"
#include "server/cluster/launcher.h"
#include "server/config/secrets.h"
#include "server/http/http_client.h"
#include "tests/support/program_fixture.h"

namespace localemix {
namespace {

using nlohmann::json;
using testing::ContainsRegex;
using testing::HasSubstr;

class AdminCommandTest : public ProgramFixture {
 protected:
  void SetUp() override {
    ASSERT_TRUE(WriteCluster(layout_));
    ASSERT_TRUE(launcher_.StartAll());
    ASSERT_TRUE(launcher_.WaitUntilReady());
  }

  std::string RunAdmin(const std::string& arguments, int expected_status = 0) {
    return StartCommand("localemix admin " + arguments).ExpectExit(expected_status);
  }
  json FetchJson(const std::string& arguments) {
    return json::parse(RunAdmin(arguments + " --json"));
  }

  const ClusterLayout layout_ =
      PlanCluster({.sites = {"Tokyo", "London", "Pune"}}, GetPath(".localemix")).value();
  Launcher launcher_{layout_};
};

TEST_F(AdminCommandTest, AddsDrainsAndRemovesASiteAndItsMixer) {
  RunAdmin("site add 'São Paulo+1%'");
  const UdpSocket socket = UdpSocket::Bind(MakeIpv4Address(0x7F000001, 0)).value();
  const std::string address = FormatAddress(socket.GetLocalAddress());
  RunAdmin("member add 50 --site 'São Paulo+1%' --capacity 9 --client-address " + address +
           " --peer-address " + address);
  RunAdmin("member drain 50");
  EXPECT_THAT(RunAdmin("map"), ContainsRegex("50 +mixer +São Paulo\\+1% +draining"));
  EXPECT_THAT(RunAdmin("site remove 'São Paulo+1%'", 1), HasSubstr("still has member 50"));
  RunAdmin("member remove 50");
  RunAdmin("site remove 'São Paulo+1%'");
  RunAdmin("set-world --hearing-range 25.5");
  const json map = FetchJson("map");
  EXPECT_EQ(map["sites"].size(), 3);
  EXPECT_EQ(map["world"]["hearing_range"], 25.5);
}

TEST_F(AdminCommandTest, SanctionsManyPlayersUnlessAnIdIsInvalid) {
  EXPECT_THAT(RunAdmin("ban 1 2x 3", 105), HasSubstr(R"(player_id: "2x")"));
  EXPECT_THAT(RunAdmin("sanctions"), ContainsRegex("sanctions +none"));
  const json version = FetchJson("ban $(seq 300)");
  const json map = FetchJson("map");
  EXPECT_EQ(map["sanction_count"], 300);
  EXPECT_EQ(map["digest"], version["digest"]);
}

TEST_F(AdminCommandTest, SurvivesTheLossOfTheLeadersSiteAndRefusesChangesWithoutAQuorum) {
  RunAdmin("ban 7");
  const NodeId leader = FetchJson("map")["leader"];
  for (const ProcessLayout& process : layout_.processes) {
    if (process.site == layout_.GetProcess(leader).site) launcher_.KillProcess(process.node_id);
  }
  RunAdmin("mute 8");
  EXPECT_EQ(FetchJson("sanctions")["sanctions"].size(), 2);

  for (const ProcessLayout& etcd : layout_.GetProcesses(ProcessRole::kEtcd))
    launcher_.KillProcess(etcd.node_id);
  ASSERT_TRUE(
      WaitUntil([&] { return !FetchJson("status").value("store_error", "").empty(); }, 30s));
  EXPECT_THAT(RunAdmin("mute 9", 1), HasSubstr("refused because the map store has no quorum"));
}

TEST_F(AdminCommandTest, RestoresABackupIntoAnEmptyEtcdWithoutReusingAnEpoch) {
  RunAdmin("ban 7");
  RunAdmin("backup map.backup");
  const uint64_t lost_epoch = FetchJson("ban 8")["epoch"];
  for (const ProcessLayout& etcd : layout_.GetProcesses(ProcessRole::kEtcd)) {
    ASSERT_TRUE(launcher_.WipeProcess(etcd.node_id));
  }
  ASSERT_TRUE(launcher_.StartAll());
  for (const ProcessLayout& controller : layout_.GetProcesses(ProcessRole::kController)) {
    ASSERT_TRUE(WaitUntil(
        [&] { return FetchReadiness(layout_, controller) == ServerReadiness::kStoreLostData; },
        60s));
  }
  EXPECT_THAT(RunAdmin("map", 1), HasSubstr("restore a backup"));

  const uint64_t epoch = FetchJson("restore map.backup")["epoch"];
  EXPECT_GT(epoch, lost_epoch);
  EXPECT_EQ(FetchJson("sanctions")["sanctions"].size(), 1);
  EXPECT_TRUE(WaitUntil([&] { return FetchJson("status")["mixers"][2]["epoch"] >= epoch; }, 30s));
}

TEST_F(AdminCommandTest, RefusesAWrongTokenAndOversizedBodies) {
  HttpCall call{.server = layout_.GetProcesses(ProcessRole::kController)[0].http_listen,
                .bearer_token = "wrong"};
  for (const AdminRoute& route : GetAdminRoutes()) {
    call.method = route.method;
    call.path = route.path;
    EXPECT_EQ(SendHttpRequest(call).value().status, 401) << route.path;
  }
  call.bearer_token = LoadSecrets(layout_.GetSecretsDirectory()).value().admin_token;
  call.method = HttpMethod::kPost;
  for (const auto& [path, limit] : {std::pair("/v1/players/1/kick", kMaxHttpBodySize),
                                    std::pair("/v1/restore", kMaxBackupSize)}) {
    call.path = path;
    call.body.assign(limit, 'x');
    EXPECT_EQ(SendHttpRequest(call).value().status, 400);
    call.body += 'x';
    EXPECT_EQ(SendHttpRequest(call).value().status, 413);
  }
}

}  // namespace
}  // namespace localemix
