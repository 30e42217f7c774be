#include "sdk/device_clock.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace localemix {
namespace {

struct DeviceClockTest : ::testing::Test {
  // Returns the largest distance between the estimated and the true end of a period.
  Duration RunDevice(Duration duration) {
    Duration max_error{};
    for (const double end = position + ToSamples(duration); position < end;) {
      position += 512 / (1 + drift);
      const TimePoint true_time{FromSamples(position)};
      const TimePoint now = true_time + FromMilliseconds(jitter_ms * random.DrawFraction());
      for (size_t call = 0; call < calls_per_period; ++call) {
        block_end += FromSamples(clock.PlaceBlock(now, 512 / calls_per_period).length);
        jump_count += abs(clock.GetBlockEnd() - block_end) > 2us ? 1 : 0;
        block_end = clock.GetBlockEnd();
      }
      max_error = std::max(max_error, abs(clock.GetBlockEnd() - true_time));
    }
    return max_error;
  }

  DeviceClock clock{DeviceKind::kOutput, kSampleRate};
  TimePoint block_end{};
  Random random{1};
  double position = ToSamples(24h * 365);
  double drift = 0;
  double jitter_ms = 0;
  size_t calls_per_period = 1;
  int jump_count = 0;
};

TEST_F(DeviceClockTest, FollowsDriftOf200PpmForAnHourWithoutJump) {
  jitter_ms = 3;
  for (const double value : {200e-6, -200e-6}) {
    drift = value;
    RunDevice(5s);
    EXPECT_LT(RunDevice(1h), 500us);
  }
  EXPECT_EQ(jump_count, 1);
}

TEST_F(DeviceClockTest, IgnoresBurstsAndHeavyJitter) {
  calls_per_period = 4;
  jitter_ms = 10;
  RunDevice(5s);
  jump_count = 0;
  EXPECT_LT(RunDevice(600s), 1500us);
  EXPECT_EQ(jump_count, 0);
}

TEST_F(DeviceClockTest, RecoversFromLostSamplesWithinOneSecond) {
  RunDevice(2s);
  position += ToSamples(50ms);
  RunDevice(1050ms);
  EXPECT_LT(RunDevice(1s), 100us);
}

TEST_F(DeviceClockTest, RecoversFromPauseAtOnce) {
  RunDevice(2s);
  position += ToSamples(200ms);
  EXPECT_LT(RunDevice(1s), 100us);
}

}  // namespace
}  // namespace localemix
