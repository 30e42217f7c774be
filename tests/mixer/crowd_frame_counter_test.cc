#include "mixer/core/crowd_frame_counter.h"

#include <gtest/gtest.h>

namespace localemix {
namespace {

constexpr CoreRegion kPlaza{.x = -3, .y = 4};

// Adds 100 ms of speech. Each sparse speaker has a region of its own.
bool AddPeriod(CrowdFrameCounter& counter, int crowd_speaker_count, int sparse_speaker_count) {
  for (int frame = 0; frame < 5; ++frame) {
    for (int index = 0; index < crowd_speaker_count; ++index) counter.CountFrame(kPlaza);
    for (int index = 0; index < sparse_speaker_count; ++index) counter.CountFrame({.x = index});
  }
  return counter.FinishPeriod();
}

TEST(CrowdFrameCounterTest, ThousandsOfSparseSpeakersAreNoCrowd) {
  CrowdFrameCounter counter;
  EXPECT_FALSE(AddPeriod(counter, 0, 3000));
  EXPECT_FALSE(counter.CountFrame({.x = 1}));
}

TEST(CrowdFrameCounterTest, FollowsACheer) {
  CrowdFrameCounter counter;
  EXPECT_FALSE(AddPeriod(counter, 100, 300));
  EXPECT_TRUE(AddPeriod(counter, 700, 300));
  EXPECT_TRUE(counter.CountFrame(kPlaza));
  EXPECT_FALSE(counter.CountFrame({.x = 1}));
  EXPECT_FALSE(AddPeriod(counter, 5, 300));
  EXPECT_FALSE(counter.CountFrame(kPlaza));
}

}  // namespace
}  // namespace localemix
