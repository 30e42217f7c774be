#include "tests/system/cluster_fixture.h"

namespace localemix {
namespace {

TEST_F(ConversationTest, NewHolderCountsTheFailoverGapOnce) {
  KillSite(2);
  const Duration last_emission_time = listener_.GetLastEmissionTime();
  ASSERT_TRUE(
      network_.RunUntil([&] { return listener_.GetLastEmissionTime() > last_emission_time; }, 2s));
  const Duration expected_gap = listener_.GetLastEmissionTime() - last_emission_time;
  RunFor(3s);
  uint64_t count = 0;
  Duration sum{};
  for (const auto& [id, mixer] : mixers_) {
    const FailoverGapHistogram gaps = mixer->GetStatus().failover_gaps;
    for (const uint64_t bucket_count : gaps.counts) count += bucket_count;
    sum += gaps.sum;
  }
  EXPECT_EQ(count, 1);
  // The new holder is 20 ms further from the client.
  EXPECT_NEAR(ToMilliseconds(sum), ToMilliseconds(expected_gap + 20ms), 5);
}

}  // namespace
}  // namespace localemix
