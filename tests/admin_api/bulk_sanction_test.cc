#include <numeric>

#include "tests/admin_api/admin_api_fixture.h"

namespace localemix {
namespace {

using BulkSanctionTest = AdminApiFixture;

AdminRequest MakeBulkRequest(const std::string& action, const nlohmann::json& player_ids) {
  return {.operation = "sanctionPlayers",
          .body = nlohmann::json{{"action", action}, {"player_ids", player_ids}}.dump(),
          .time = UnixTime{1000s}};
}

TEST_F(BulkSanctionTest, OneEpochChangesEveryPlayer) {
  std::vector<uint64_t> ids(kMaxBulkPlayerCount);
  std::iota(ids.begin(), ids.end(), UINT64_MAX - ids.size() + 1);
  const auto count_sanctions = [&] { return FetchJson({"getMap"}).at("sanction_count"); };
  const uint64_t first_epoch = FetchJson({"getMap"}).at("epoch");
  EXPECT_EQ(FetchJson(MakeBulkRequest("ban", ids)).at("epoch"), first_epoch + 1);
  EXPECT_EQ(count_sanctions(), ids.size());
  FetchJson(MakeBulkRequest("kick", {std::to_string(UINT64_MAX)}));
  const nlohmann::json sanction =
      FetchJson({"getSanction", {{"player_id", std::to_string(UINT64_MAX)}}});
  EXPECT_EQ(sanction.at("is_banned"), true);
  EXPECT_EQ(sanction.at("kicked_at_ms"), 1'000'000);
  FetchJson(MakeBulkRequest("clear", ids));
  EXPECT_EQ(count_sanctions(), 0);
}

TEST_F(BulkSanctionTest, BadInputChangesNobody) {
  ExpectError(MakeBulkRequest("mute", {1, -2}), 400,
              R"(player_ids[1] must be an unsigned 64-bit integer, not "-2")");
  ExpectError(MakeBulkRequest("mute", {1, 2.5}), 400, "player_ids[1]");
  ExpectError(MakeBulkRequest("mute", nlohmann::json::array()), 400, "has 0 players");
  ExpectError(MakeBulkRequest("mute", std::vector(kMaxBulkPlayerCount + 1, 1)), 400,
              "has 5001 players");
  ExpectError(MakeBulkRequest("silence", {1}), 400, "silence");
  EXPECT_EQ(FetchJson({"getMap"}).at("sanction_count"), 0);
}

}  // namespace
}  // namespace localemix
