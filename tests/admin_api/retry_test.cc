#include "tests/admin_api/admin_api_fixture.h"
#include "tests/support/known_issue.h"

namespace localemix {
namespace {

class RetryTest : public AdminApiFixture {
 protected:
  void ReplaceLeader() {
    KillNode(FindLeader());
    ASSERT_TRUE(network.RunUntil(
        [&] { return GetController(receiver_).GetMap().GetLeader() == FindLeader(); }, 5s));
  }
  bool IsBanned() { return FetchJson({"getSanction", {{"player_id", "7"}}}).at("is_banned"); }

  const AdminRequest ban_{
      .operation = "banPlayer", .parameters = {{"player_id", "7"}}, .idempotency_key = "ban"};
};

TEST_F(RetryTest, ARestoreThatTimedOutIsCommittedOnceAndKeepsLaterBans) {
  const AdminRequest restore{.operation = "restoreBackup",
                             .body = SendRequest({"getBackup"}).body,
                             .idempotency_key = "restore"};
  database.has_quorum = false;
  ExpectError(restore, 504, "may or may not take effect");
  database.has_quorum = true;
  network.RunFor(2s);
  FetchJson(ban_);

  FetchJson(restore);
  EXPECT_TRUE(IsBanned());
  ReplaceLeader();
  FetchJson(restore);
  EXPECT_TRUE(IsBanned());
}

TEST_F(RetryTest, ARetriedBanUndoesNeitherAnUnbanNorARestore) {
  const std::string backup = SendRequest({"getBackup"}).body;
  FetchJson(ban_);
  FetchJson({"unbanPlayer", ban_.parameters});
  ReplaceLeader();
  FetchJson(ban_);
  EXPECT_FALSE(IsBanned());
  FetchJson({"restoreBackup", {}, backup});
  FetchJson(ban_);
  EXPECT_FALSE(IsBanned());
}

TEST_F(RetryTest, RefusesOneKeyForTwoRequests) {
  FetchJson(ban_);
  AdminRequest unban = ban_;
  unban.operation = "unbanPlayer";
  ExpectError(unban, 400, "already used for another request");
  EXPECT_TRUE(IsBanned());
}

using RetryKnownIssueTest = RetryTest;

TEST_F(RetryKnownIssueTest, ARetryWithoutAKeyDoesNotUndoALaterChange) {
  const AdminRequest ban{"banPlayer", ban_.parameters};
  FetchJson(ban);
  FetchJson({"unbanPlayer", ban_.parameters});
  FetchJson(ban);
  const bool is_banned = IsBanned();
  ExpectKnownFailure([&] { EXPECT_FALSE(is_banned); });
}

}  // namespace
}  // namespace localemix
