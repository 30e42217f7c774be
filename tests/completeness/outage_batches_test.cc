#include "completeness/outage_batches.h"

#include <gtest/gtest.h>

namespace localemix {
namespace {

TEST(OutageBatchesTest, EachBatchFitsAMessage) {
  const Outage outage{.path = {PathSegment{{TimePoint{1s}, TimePoint{2s}}}}};
  const size_t outage_count = 3 * kMaxOutageBatchSize / GetSerializedSize(outage);
  size_t total_count = 0;
  for (const auto& batch : SplitOutages(std::vector(outage_count, outage))) {
    EXPECT_LE(batch.size() * GetSerializedSize(outage), kMaxOutageBatchSize);
    total_count += batch.size();
  }
  EXPECT_EQ(total_count, outage_count);
}

TEST(OutageBatchesTest, AnEmptyAnswerIsStillSent) { EXPECT_EQ(SplitOutages({}).size(), 1U); }

}  // namespace
}  // namespace localemix
