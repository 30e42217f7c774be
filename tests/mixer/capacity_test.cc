#include <gtest/gtest.h>

#include "mixer/control/capacity_manager.h"
#include "mixer/core/read_progress.h"
#include "mixer/reservation_ledger.h"

namespace localemix {
namespace {

TEST(MixerSpeedTest, StalledCoreCostsOnlyItsShare) {
  const CoreLoad stalled{.utilization = 1, .speed = 0};
  const CoreLoad slow{.utilization = 1, .speed = 0.25};
  const CoreLoad full{.utilization = 1};
  const CoreLoad half{.utilization = 0.5};
  EXPECT_EQ(ComputeMixerSpeed(std::array{stalled, half, half}), 1);
  EXPECT_EQ(ComputeMixerSpeed(std::array{stalled, full, full, full}), 0.75);
  EXPECT_EQ(ComputeMixerSpeed(std::array{slow, slow}), 0.25);
}

TEST(ReservationLedgerTest, StopsJoinsBeforeHandovers) {
  ReservationLedger ledger;
  ledger.SetLimits({.capacity = 100, .join_capacity = 100, .failover_share = 0.25});
  for (int count = 0; count < 70; ++count) EXPECT_TRUE(ledger.ReserveForJoin());
  EXPECT_EQ(ledger.CountFreeForJoins(), 5);
  EXPECT_EQ(ledger.CountFree(), 30);
  for (int count = 0; count < 6; ++count) EXPECT_EQ(ledger.ReserveForJoin(), count < 5);
  for (int count = 0; count < 26; ++count) EXPECT_EQ(ledger.ReserveForHandover(), count < 25);
  for (int count = 0; count < 3; ++count) ledger.ReserveForFailover();
  EXPECT_EQ(ledger.CountFree(), 0);
  EXPECT_EQ(ledger.CountExcess(), 3);
}

TEST(ReservationLedgerTest, MoveQuotaDoesNotAccumulate) {
  ReservationLedger ledger;
  for (int count = 0; count < 3; ++count) ledger.SetLimits({.move_quota = 2});
  for (int count = 0; count < 3; ++count) EXPECT_EQ(ledger.AcquireMoveQuota(), count < 2);
  ledger.SetLimits({.move_quota = 2});
  EXPECT_TRUE(ledger.AcquireMoveQuota());
}

TEST(CrowdCensusTest, FindsACrowdAcrossRegionsAndIgnoresStandbysAndDistantListeners) {
  std::vector<AttachmentRecord> records;
  const auto add_records = [&](int count, int32_t x, AttachmentRole role) {
    records.insert(records.end(), count, {.role = role, .region = {.x = x}});
  };
  CrowdCensus census;
  TimePoint now{};
  const auto find_full_regions = [&] {
    std::vector<AttachmentRecord*> pointers;
    pointers.reserve(records.size());
    for (AttachmentRecord& record : records) pointers.push_back(&record);
    census.UpdateRegions(
        now += 100ms, pointers,
        std::ranges::count(records, AttachmentRole::kListener, &AttachmentRecord::role), 100);
    return census.GetFullRegions();
  };
  add_records(60, 0, AttachmentRole::kListener);
  add_records(30, 1, AttachmentRole::kListener);
  add_records(90, 10, AttachmentRole::kListener);
  add_records(500, 0, AttachmentRole::kStandby);
  EXPECT_TRUE(find_full_regions().empty());

  add_records(10, 1, AttachmentRole::kListener);
  const std::vector<CoreRegion> regions = find_full_regions();
  for (int32_t x = -2; x <= 11; ++x)
    EXPECT_EQ(std::ranges::count(regions, CoreRegion{.x = x}), x == 0 || x == 1) << x;
}

TEST(ComputeWithheldCountTest, SpreadsTheExcessOverTheMixersWithRoom) {
  const auto list_counts = [](const std::vector<int64_t>& values) {
    std::vector<JoinBalance> balances;
    balances.reserve(values.size());
    for (const int64_t value : values)
      balances.push_back({static_cast<NodeId>(balances.size() + 1), value});
    std::vector<uint32_t> counts;
    counts.reserve(values.size());
    for (const JoinBalance& entry : balances)
      counts.push_back(ComputeWithheldCount(entry.mixer_id, balances));
    return counts;
  };
  using Counts = std::vector<uint32_t>;
  EXPECT_EQ(list_counts({5, 0, 9}), Counts({0, 0, 0}));
  EXPECT_EQ(list_counts({-7, 1, 20, 30, -1}), Counts({0, 1, 4, 3, 0}));
  // Joins have taken the rest of the third mixer's balance.
  EXPECT_EQ(list_counts({-7, 1, 4, 30, -1}), Counts({0, 1, 4, 3, 0}));
  EXPECT_EQ(list_counts({-50, 8, 3}), Counts({0, 8, 3}));
}

class ReadProgressTest : public testing::Test {
 protected:
  void ReadFor(Duration duration, Duration wait) {
    for (const TimePoint end = now + duration; now < end;) {
      progress.RecordArrival((now += 5ms) - wait);
      progress.FinishReading(now);
    }
  }

  ReadProgress progress;
  TimePoint now{1000s};
};

TEST_F(ReadProgressTest, MixOfADistantSpeakerSurvivesOnlyAShortStall) {
  ReadFor(1s, 1ms);
  EXPECT_GT(progress.GetMixDeadline(now - 300ms), now + 55ms);
  EXPECT_LT(progress.GetMixDeadline(now - 300ms), now + 100ms);
  now += 500ms;
  progress.FinishReading(now);
  EXPECT_LT(progress.GetMixDeadline(now - 500ms), now);
  EXPECT_EQ(progress.GetQueueDelay(), 0us);
}

TEST_F(ReadProgressTest, StandingQueueLimitsTheAgeOfEveryPosition) {
  ReadFor(1s, 40ms);
  EXPECT_EQ(progress.GetQueueDelay(), 40ms);
  EXPECT_EQ(progress.GetMixDeadline(now - 190ms), now + 10ms);
  ReadFor(100ms, 1ms);
  EXPECT_EQ(progress.GetQueueDelay(), 0us);
}

}  // namespace
}  // namespace localemix
