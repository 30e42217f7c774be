#include "tests/admin_api/admin_api_fixture.h"

namespace localemix {
namespace {

using ConsistencyTest = AdminApiFixture;

const AdminRequest kBan{
    .operation = "banPlayer", .parameters = {{"player_id", "7"}}, .idempotency_key = "ban"};

TEST_F(ConsistencyTest, RemovingAMissingMemberOrSiteIsNotFound) {
  ExpectError({"removeMember", {{"id", "999"}}}, 404, "member 999 does not exist");
  ExpectError({"removeSite", {{"name", "Atlantis"}}}, 404, "\"Atlantis\" does not exist");

  const AdminRequest removal{
      .operation = "removeMember", .parameters = {{"id", "5"}}, .idempotency_key = "removal"};
  FetchJson(removal);
  FetchJson(removal);
}

TEST_F(ConsistencyTest, ARemovalIsNotAcknowledgedWhileTheAdditionIsStillOnItsWay) {
  const NodeId leader = FindLeader();
  const NodeId first_receiver = std::exchange(receiver_, leader);
  const AdminRequest addition{
      "putMember",
      {{"id", "50"}},
      R"({"role": "controller", "site": "Site 0", "peer_address": "10.9.9.9:7400"})"};
  disconnected_nodes = {first_receiver};
  apis_.at(first_receiver).HandleRequest(addition, [](const HttpResponse&) {});
  const HttpResponse removal = SendRequest({"removeMember", addition.parameters});
  disconnected_nodes.clear();
  network.RunFor(3s);
  ASSERT_NE(GetLeader().GetMap().FindMember(NodeId{50}), nullptr);
  EXPECT_EQ(removal.status, 404);
}

TEST_F(ConsistencyTest, CreateOnlyRefusesAnExistingMember) {
  AdminRequest addition{
      .operation = "putMember",
      .parameters = {{"id", "50"}, {"create_only", "true"}},
      .body = R"({"role": "controller", "site": "Site 0", "peer_address": "10.9.9.9:7400"})",
      .idempotency_key = "first"};
  FetchJson(addition);
  FetchJson(addition);
  addition.idempotency_key = "second";
  ExpectError(addition, 400, "member 50 already exists");
}

TEST_F(ConsistencyTest, ASanctionFailsUntilAMixerHasAppliedIt) {
  for (const auto& [id, mixer] : mixers) disconnected_nodes.insert(id);
  ExpectError(kBan, 504, "no mixer has confirmed");
  ExpectError(kBan, 504, "no mixer has confirmed");

  disconnected_nodes = {NodeId{4}};
  network.RunFor(3s);
  EXPECT_EQ(FetchJson(kBan)["unreachable_mixers"],
            nlohmann::json::parse(R"([{"id": 4, "site": "Site 3"}])"));
  disconnected_nodes.clear();
  network.RunFor(3s);
  EXPECT_FALSE(FetchJson(kBan).contains("unreachable_mixers"));
}

TEST_F(ConsistencyTest, RefusesABodyWithANullByte) {
  ExpectError({"setPolicy", {}, std::string(R"({"policy": "central"})") + '\0' + "x"}, 400,
              "null byte at offset 21");
}

TEST_F(ConsistencyTest, RefusesAReferenceDistanceThatWouldReadBackAsZero) {
  ExpectError({"updateWorld", {}, R"({"reference_distance": 0.0004})"}, 400,
              "reference_distance 0.0004");
}

}  // namespace
}  // namespace localemix
