#include "controller/map_maintainer.h"

#include <gmock/gmock.h>

namespace localemix {
namespace {

constexpr UnixTime kStartTime{500'000h};

class MapMaintainerTest : public testing::Test {
 protected:
  void ApplyChange(MapChange change) {
    ASSERT_TRUE(map_.ApplyDelta(map_.MakeDelta(std::move(change))));
  }

  void RunUntil(UnixTime end) {
    for (; now_ < end; now_ += 1s) {
      if (std::optional<MapChange> change = maintainer_.TakeChange(now_)) ApplyChange(*change);
    }
  }

  LocaleMap map_;
  MapMaintainer maintainer_{map_};
  UnixTime now_ = kStartTime;
};

TEST_F(MapMaintainerTest, AKickExpiresWithItsTokensAndLeavesABan) {
  ApplyChange({.sanctions = {.upserted = {{PlayerId{1}, {.kicked_at = now_}},
                                          {PlayerId{2}, {.is_banned = true, .kicked_at = now_}}}},
               .kicks = {.upserted = {{PlayerId{1}, Epoch{1}, {}, now_},
                                      {PlayerId{2}, Epoch{1}, {}, now_}}}});
  maintainer_.HandleKickReport({PlayerId{1}, Epoch{1}, kStartTime + 5s, kStartTime + 2h});
  RunUntil(kStartTime + 2h);
  EXPECT_EQ(map_.GetRevocationTime(PlayerId{1}), kStartTime + 5s);
  EXPECT_EQ(map_.GetSanction(PlayerId{2}), Sanction{.is_banned = true});
  RunUntil(kStartTime + 3h);
  EXPECT_EQ(map_.GetSanctions().GetRecords().size(), 1);
  EXPECT_TRUE(map_.GetKicks().GetRecords().empty());
}

TEST_F(MapMaintainerTest, IgnoresAReportOfALiftedKick) {
  maintainer_.HandleKickReport({PlayerId{1}, Epoch{1}, kStartTime, kStartTime});
  EXPECT_FALSE(maintainer_.TakeChange(now_));
}

TEST_F(MapMaintainerTest, RemovesOnlyExpiredReceiptsBeyondTheMinimumCount) {
  constexpr size_t kCount = 2 * MapMaintainer::kMinReceiptCount;
  MapChange change;
  for (Digest id = 0; id < kCount; ++id) {
    change.receipts.upserted.push_back({id, 0, kStartTime + 15min + Duration{id}});
  }
  ApplyChange(change);
  RunUntil(kStartTime + 15min);
  EXPECT_EQ(map_.GetReceipts().GetRecords().size(), kCount);
  RunUntil(kStartTime + 30min);
  EXPECT_EQ(map_.GetReceipts().GetRecords().size(), MapMaintainer::kMinReceiptCount);
  EXPECT_NE(map_.GetReceipts().FindRecord(kCount - 1), nullptr);
}

}  // namespace
}  // namespace localemix
