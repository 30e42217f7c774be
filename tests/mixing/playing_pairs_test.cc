#include "mixing/playing_pairs.h"

#include <gtest/gtest.h>

namespace localemix {
namespace {

constexpr TimePoint kNow{1s};
constexpr Duration kFeasibleRoute = 80ms;

TEST(PlayingPairsTest, HandoverWaitsForAPause) {
  PlayingPairs pairs;
  pairs.ObservePair(kNow, {110ms, kFeasibleRoute}, kFeasibleRoute);
  EXPECT_EQ(pairs.GetHandoverTimeout(kNow + 20ms, 10ms), 4s);
  EXPECT_GT(pairs.GetHandoverTimeout(kNow + 20ms, 50ms), 5s);
  EXPECT_EQ(pairs.GetHandoverTimeout(kNow + 60ms, 10ms), 0s);
  EXPECT_EQ(pairs.GetOverhead(), 30ms);
}

TEST(PlayingPairsTest, MissedPairEndsTheWaitUnlessAnotherWouldMiss) {
  PlayingPairs pairs;
  for (const Duration delay : {170ms, 120ms, 60ms}) pairs.ObservePair(kNow, {delay, 30ms, 3}, 30ms);
  EXPECT_EQ(pairs.GetHandoverTimeout(kNow, 30ms), 0s);
  EXPECT_GT(pairs.GetHandoverTimeout(kNow, 31ms), 1s);
}

TEST(PlayingPairsTest, InfeasiblePairDoesNotEndTheWait) {
  PlayingPairs pairs;
  pairs.ObservePair(kNow, {170ms, 140ms}, 140ms);
  EXPECT_EQ(pairs.GetHandoverTimeout(kNow, 10ms), 4s);
}

TEST(PlayingPairsTest, HandoverExpectsNoPauseInACrowd) {
  PlayingPairs pairs;
  pairs.ObservePair(kNow, {140ms, kFeasibleRoute, 30}, kFeasibleRoute);
  EXPECT_LT(pairs.GetHandoverTimeout(kNow, 50ms), kFrameDuration);
}

TEST(PlayingPairsTest, HandoverWaitsForAPairWhoseFramesWouldExpireAtTheSuccessor) {
  PlayingPairs pairs;
  for (const Duration delay : {700ms, 200ms}) pairs.ObservePair(kNow, {delay, 80ms, 2}, 80ms);
  EXPECT_GT(pairs.GetHandoverTimeout(kNow, 10ms), 5s);
  pairs.ObservePair(kNow + 60ms, {200ms, 80ms}, 80ms);
  EXPECT_EQ(pairs.GetHandoverTimeout(kNow + 60ms, 10ms), 0s);
}

}  // namespace
}  // namespace localemix
