#include "tests/admin_api/admin_api_fixture.h"

namespace localemix {
namespace {

using AdminApiTest = AdminApiFixture;
using nlohmann::json;

const AdminRequest kMute{"mutePlayer", {{"player_id", "18446744073709551615"}}};

TEST_F(AdminApiTest, FollowerForwardsAWriteAndThenReadsIt) {
  FetchJson(kMute);
  const json sanction = FetchJson({"listSanctions"}).at("sanctions").at(0);
  EXPECT_EQ(sanction["player_id"], "18446744073709551615");
  EXPECT_EQ(sanction["is_muted"], true);
}

TEST_F(AdminApiTest, ReportsAnUnknownOutcomeIfTheLeaderDiesDuringTheRequest) {
  KillNode(FindLeader());
  ExpectError(kMute, 504, "safe to repeat");
  EXPECT_EQ(SendRequest(kMute).status, 200);
}

TEST_F(AdminApiTest, OnlyReadsOfTheLocalCopyWorkWithoutAQuorum) {
  database.has_quorum = false;
  ExpectError({"getMap"}, 503, "no quorum");
  ExpectError(kMute, 503, "no quorum");
  EXPECT_EQ(FetchJson({"getMap", {{"linearizable", "false"}}})["sites"].size(), 5);
}

TEST_F(AdminApiTest, ExplainsAPairFromMeasuredDelays) {
  const json result = FetchJson({"explainPair", {{"speaker", "1"}, {"listener", "2"}}});
  EXPECT_EQ(result["distance_m"], 5);
  EXPECT_EQ(result["route"]["sites"], json::array({"Site 0", "Site 1"}));
  EXPECT_NEAR(result["route"]["delay_ms"], 5 + 60 + 7, 1);
  double sum = 0;
  for (const json& stage : result["stages"]) sum += stage["delay_ms"].get<double>();
  EXPECT_NEAR(result["mouth_to_ear_ms"], sum, 0.01);
  EXPECT_EQ(result["verdict"], "within_budget");
  ExpectError({"explainPair", {{"speaker", "1"}, {"listener", "3"}}}, 404, "player 3");
}

TEST_F(AdminApiTest, PaginatesSanctions) {
  for (const char* id : {"30", "4", "100"}) FetchJson({"banPlayer", {{"player_id", id}}});
  const json first_page = FetchJson({"listSanctions", {{"limit", "2"}}});
  ASSERT_EQ(first_page["sanctions"].size(), 2);
  EXPECT_EQ(first_page["sanctions"][1]["player_id"], "30");
  const json last_page = FetchJson({"listSanctions", {{"first", first_page.at("next")}}});
  EXPECT_EQ(last_page["sanctions"].at(0)["player_id"], "100");
  EXPECT_FALSE(last_page.contains("next"));
}

TEST_F(AdminApiTest, BadInputIsNamedAndChangesNothing) {
  const Bytes configuration = Serialize(GetLeader().GetMap().ExportConfiguration());
  const std::string deep_array = std::string(200'000, '[') + std::string(200'000, ']');
  const std::pair<AdminRequest, std::string> cases[] = {
      {{"mutePlayer", {{"player_id", "-1"}}}, R"(player_id "-1" is not an integer)"},
      {{"mutePlayer", {{"player_id", "1"}, {"player_id", "2"}}}, "is given twice"},
      {{"mutePlayer", {{"player_id", "1"}}, R"({"seconds": 5})"}, R"("seconds" is unknown)"},
      {{"getMap", {{"linearisable", "true"}}}, R"("linearisable" is unknown)"},
      {{"listSanctions", {{"limit", "10001"}}}, "from 1 to 10000"},
      {{"getView"}, "min_x is missing"},
      {{"setPolicy"}, "field policy is missing"},
      {{"setPolicy", {}, "{"}, "not valid JSON"},
      {{"setPolicy", {}, R"({"policy": "best"})"}, R"(policy "best" is not one of deadline)"},
      {{"setPolicy", {}, R"({"policy":)" + deep_array + "}"}, "must be a string, not array"},
      {{"updateWorld", {}, R"({"hearing_range": "far"})"}, R"(number, not "far")"},
      {{"updateWorld", {}, R"({"hearing_range": 0})"}, "hearing_range 0"},
      {{"putMember", {{"id", "9"}}, R"({"role": "mixer", "peer_address": "x"})"}, "peer_address"},
      {{"putMember", {{"id", "9"}}, R"({"role": "Mixer", "peer_address": "0.0.0.0:7400"})"},
       "field peer_address is 0.0.0.0:7400"},
      {{"addSite", {{"name", "Oslo "}}}, "space at either end"},
      {{"restoreBackup", {}, "text"}, "not a localemix backup"}};
  for (const auto& [request, expected_text] : cases) ExpectError(request, 400, expected_text);
  EXPECT_EQ(Serialize(GetLeader().GetMap().ExportConfiguration()), configuration);
}

TEST_F(AdminApiTest, RefusesAKickTimeInAnotherUnitOrFarInTheFuture) {
  constexpr int64_t kNowMs = 1'800'000'000'000;
  const auto make_kick = [&](int64_t issued_before_ms) {
    AdminRequest request{
        "kickPlayer", {{"player_id", "7"}, {"issued_before_ms", std::to_string(issued_before_ms)}}};
    request.time = UnixTime{kNowMs * 1ms};
    return request;
  };
  for (const int64_t value :
       {kNowMs / 1000, kNowMs + 25h / 1ms, kNowMs * 1000, kNowMs * 1'000'000}) {
    ExpectError(
        make_kick(value), 400,
        "issued_before_ms " + std::to_string(value) + " must be a Unix time in milliseconds");
  }
  EXPECT_EQ(GetLeader().GetMap().GetRevocationTime(PlayerId{7}), UnixTime{});
  for (const int64_t value : {kNowMs - 1000h / 1ms, kNowMs, kNowMs + 24h / 1ms}) {
    FetchJson(make_kick(value));
    EXPECT_EQ(GetLeader().GetMap().GetRevocationTime(PlayerId{7}), UnixTime{value * 1ms});
  }
}

TEST_F(AdminApiTest, ChangingTheCapacityKeepsADrainAndExtraAddresses) {
  FetchJson({"setMemberState", {{"id", "1"}}, R"({"state": "draining"})"});
  json member = FetchJson({"getMap"})["members"][0];
  member.erase("id");
  member.erase("state");
  member["extra_client_addresses"] = {"[2001:db8::1]:7400"};
  FetchJson({"putMember", {{"id", "1"}}, member.dump()});
  member.erase("extra_client_addresses");
  member["capacity"] = 5;
  FetchJson({"putMember", {{"id", "1"}}, member.dump()});
  member = FetchJson({"getMap"})["members"][0];
  EXPECT_EQ(member["capacity"], 5);
  EXPECT_EQ(member["state"], "draining");
  EXPECT_EQ(member["extra_client_addresses"].size(), 1);
}

}  // namespace
}  // namespace localemix
