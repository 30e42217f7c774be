#include "loadtest/clock_synchronizer.h"

#include <gmock/gmock.h>

namespace localemix {
namespace {

TEST(ClockSynchronizerTest, CongestionWidensTheErrorBoundOnlyByThePossibleDrift) {
  const HostConfig config{.addresses = std::vector<Address>(2), .index = 1};
  RunClock clock;
  ClockSynchronizer synchronizer(config, clock);
  const TimePoint origin = ReadClock() - 7s;  // Of the first host's clock.
  TimePoint now = ReadClock();
  const auto exchange_samples = [&](Duration duration, Duration request_delay) {
    for (const TimePoint end = now + duration; now < end;
         now += ClockSynchronizer::kSampleInterval) {
      const TimePoint reply_time = now - 1ms;
      synchronizer.ReceiveSample(0, now,
                                 {TimePoint{reply_time - origin}, reply_time - request_delay, 0us});
    }
  };
  const auto get_error = [&] { return std::chrono::abs(clock.FromHostTime(now) - (now - origin)); };

  exchange_samples(3s, 1ms);
  ASSERT_TRUE(synchronizer.LockClock());
  exchange_samples(3s, 1ms);
  EXPECT_LE(get_error(), 10us);
  EXPECT_THAT(synchronizer.GetMaxError(), testing::AllOf(testing::Ge(1ms), testing::Le(2ms)));
  exchange_samples(8s, 400ms);
  EXPECT_THAT(synchronizer.GetMaxError(),
              testing::AllOf(testing::Ge(get_error() + 1ms), testing::Le(12ms)));
}

}  // namespace
}  // namespace localemix
