#include "mixer/control/load_balancer.h"

#include <gmock/gmock.h>

#include <deque>
#include <set>

namespace localemix {
namespace {

class LoadBalancerTest : public testing::Test {
 protected:
  static constexpr size_t kCoreCount = 16;

  // The rooms are far apart, and their players join in turn.
  void JoinRooms(int room_count, int room_size, AttachmentRole role = AttachmentRole::kListener) {
    for (int count = 0; count < room_count * room_size; ++count) {
      AttachmentRecord& record =
          storage_.emplace_back(AttachmentRecord{.index = static_cast<PlayerIndex>(records_.size()),
                                                 .connection_id = ConnectionId{records_.size()},
                                                 .join_time = now_,
                                                 .role = role,
                                                 .region = {.x = 10 * (count % room_count)}});
      record.core = balancer_.SelectCore(record);
      records_.push_back(&record);
    }
  }

  void TeleportToOneRegion() {
    for (AttachmentRecord& record : storage_) record.region = {};
  }

  // Each listener takes `listener_load` of a core. Returns the number of migrations.
  size_t RunFor(Duration duration, double listener_load) {
    size_t migration_count = 0;
    for (const TimePoint end = now_ + duration; now_ < end; now_ += kStatusInterval) {
      std::vector<double> utilizations = CountListeners();
      for (size_t core = 0; core < kCoreCount; ++core)
        utilizations[core] =
            std::min(utilizations[core] * listener_load * cost_factors_[core], 1.0);
      for (const auto& [id, order] : balancer_.PlanMigrations(now_, records_, utilizations)) {
        storage_[ToInteger(id)].core = order.target;
        ++migration_count;
      }
    }
    return migration_count;
  }

  std::vector<double> CountListeners() const {
    std::vector<double> counts(kCoreCount);
    for (const AttachmentRecord& record : storage_) ++counts[record.core];
    return counts;
  }
  size_t CountUsedCores() const { return kCoreCount - std::ranges::count(CountListeners(), 0); }
  size_t CountRoomParts() const {
    std::set<std::pair<CoreRegion, CoreIndex>> parts;
    for (const AttachmentRecord& record : storage_) parts.emplace(record.region, record.core);
    return parts.size();
  }

  LoadBalancer balancer_{kCoreCount};
  std::vector<double> cost_factors_ = std::vector<double>(kCoreCount, 1);  // By core.

 private:
  std::deque<AttachmentRecord> storage_;
  std::vector<AttachmentRecord*> records_;
  TimePoint now_{};
};

TEST_F(LoadBalancerTest, LoadThatFitsOneCoreStaysThereDespiteAStall) {
  JoinRooms(100, 10);
  EXPECT_EQ(RunFor(5s, 6e-4) + RunFor(200ms, 1) + RunFor(5s, 6e-4), 0U);
  EXPECT_EQ(CountUsedCores(), 1U);
}

TEST_F(LoadBalancerTest, WholeRoomsSpreadUnderLoadAndReturnAfterIt) {
  JoinRooms(100, 10);
  RunFor(5s, 5e-3);
  EXPECT_THAT(CountListeners(), testing::Each(testing::Le(0.8 / 5e-3)));
  EXPECT_LE(CountUsedCores(), 8U);
  EXPECT_EQ(RunFor(30s, 5e-3), 0U);
  EXPECT_LE(CountRoomParts(), 110U);
  RunFor(30s, 1e-4);
  EXPECT_EQ(CountUsedCores(), 2U);
}

TEST_F(LoadBalancerTest, BurstOfJoinsEndsWithEachRoomOnOneCore) {
  JoinRooms(330, 50);
  EXPECT_LE(RunFor(3s, 1e-4), 330U * 50);
  EXPECT_EQ(CountRoomParts(), 330U);
  EXPECT_THAT(CountListeners(), testing::Each(testing::AnyOf(1000, 1050)));
  EXPECT_EQ(RunFor(30s, 7e-4), 0U);
}

TEST_F(LoadBalancerTest, SpeakersOfOtherMixersCountUntilTheyHaveBeenSilentForLong) {
  JoinRooms(1, 300);
  for (uint64_t spurt = 0; spurt < 8000; ++spurt)
    balancer_.ObserveRemoteSpeaker(PlayerId{spurt % 4000}, {.x = 1});
  RunFor(3s, 1e-4);
  EXPECT_GE(CountUsedCores(), kCoreCount - 1);
  RunFor(90s, 1e-4);
  EXPECT_EQ(CountUsedCores(), 1U);
}

TEST_F(LoadBalancerTest, PlayersSpreadBeforeTheyReachAGrowingCrowd) {
  JoinRooms(340, 10);
  RunFor(3s, 1e-4);
  EXPECT_EQ(CountUsedCores(), 3U);
  JoinRooms(1, 600);
  RunFor(2s, 1e-4);
  EXPECT_THAT(CountListeners(), testing::Each(testing::Le(275)));
}

TEST_F(LoadBalancerTest, CrowdThatTeleportsSpreadsAfterTheFirstSaturatedSample) {
  JoinRooms(100, 10);
  RunFor(1300ms, 6e-4);
  TeleportToOneRegion();
  RunFor(kStatusInterval, 2e-3);
  EXPECT_GE(CountUsedCores(), 3U);
}

TEST_F(LoadBalancerTest, FailoverOfEveryStandbyOverloadsNoCore) {
  JoinRooms(200, 10);
  JoinRooms(200, 10, AttachmentRole::kStandby);
  RunFor(3s, 4e-4);  // The mean of a listener and a standby.
  EXPECT_THAT(CountListeners(), testing::Each(testing::Le(0.8 / 8e-4)));
}

TEST_F(LoadBalancerTest, LargeMixerLeavesTheFirstCoreToTheControl) {
  JoinRooms(500, 10);
  JoinRooms(500, 20, AttachmentRole::kIngress);
  RunFor(5s, 3e-4);
  EXPECT_EQ(CountListeners()[0], 0);
}

TEST_F(LoadBalancerTest, SilentCrowdStaysEvenIfSomeCoresUseShortMixes) {
  std::fill_n(cost_factors_.begin(), kCoreCount / 2, 2);
  JoinRooms(1, 4000);
  RunFor(10s, 1.4e-3);
  EXPECT_THAT(CountListeners(), testing::Each(testing::Le(268)));
}

TEST_F(LoadBalancerTest, SilentCrowdSpreadsOverAllCores) {
  JoinRooms(1, 4000);
  RunFor(3s, 1e-4);
  EXPECT_THAT(CountListeners(), testing::Each(testing::Le(275)));
  EXPECT_EQ(RunFor(30s, 1e-4), 0U);
}

}  // namespace
}  // namespace localemix
