#include "bots/capture_time_cache.h"

#include <gtest/gtest.h>

namespace localemix {
namespace {

TEST(CaptureTimeCacheTest, AgreesWithTheScheduleDespiteCollisions) {
  constexpr uint64_t kSeed = 5;
  CaptureTimeCache cache(kSeed);
  Random random(kSeed);
  EXPECT_EQ(cache.GetCaptureTime({}, 0), FrameSchedule(kSeed, {}).GetCaptureTime(0));
  for (int count = 0; count < 1000; ++count) {
    const PlayerId speaker_id{random() % 2 + (random() % 3 << 20)};
    const auto sequence = static_cast<uint32_t>(random() % 4 - 2);
    ASSERT_EQ(cache.GetCaptureTime(speaker_id, sequence),
              FrameSchedule(kSeed, speaker_id).GetCaptureTime(sequence));
  }
}

}  // namespace
}  // namespace localemix
