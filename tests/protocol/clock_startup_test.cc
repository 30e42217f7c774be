// The clock offsets of a new link whose delay changes during its first exchanges.

#include <gtest/gtest.h>

#include <functional>
#include <map>

#include "base/random.h"
#include "protocol/clock_sync.h"
#include "tests/support/known_issue.h"

namespace localemix {
namespace {

constexpr size_t kClient = 0;
constexpr size_t kMixer = 1;
constexpr Duration kPacketInterval = 40ms;

using DelayFunction = std::function<Duration(size_t sender, Duration send_time)>;

// Returns the last time, within 8 s, at which an end's offset is more than `tolerance` wrong. As on
// an attachment, the client sends its second packet after the first reply.
Duration FindLastErrorTime(const DelayFunction& get_delay, Duration tolerance) {
  std::array<ClockSync, 2> clocks;
  std::multimap<TimePoint, std::pair<size_t, LinkTiming>> packets;
  const auto send_packet = [&](size_t sender, TimePoint now) {
    packets.emplace(now + get_delay(sender, now.time_since_epoch()),
                    std::pair(1 - sender, clocks[sender].MakeTiming(now)));
  };
  Duration error_time{};
  TimePoint send_time{};
  send_packet(kClient, send_time);
  for (TimePoint now{}; now < TimePoint{8s}; now += 1ms) {
    while (!packets.empty() && packets.begin()->first <= now) {
      const auto [receiver, timing] = packets.extract(packets.begin()).mapped();
      clocks[receiver].ReceiveTiming(now, timing);
      if (receiver == kMixer) send_packet(kMixer, now);
    }
    if (clocks[kClient].IsSynchronized() && now >= send_time) {
      send_packet(kClient, now);
      send_time = now + kPacketInterval;
    }
    for (const ClockSync& clock : clocks) {
      if (clock.IsSynchronized() && std::chrono::abs(clock.ToLocalTime(now) - now) > tolerance)
        error_time = now.time_since_epoch();
    }
  }
  return error_time;
}

TEST(ClockStartupTest, CorrectsTheOffsetSoonAfterADelayBegins) {
  for (const Duration increase : {15ms, 23ms, 60ms, 135ms}) {
    for (Duration start = 0ms; start < 600ms; start += 20ms) {
      const auto get_delay = [&](size_t, Duration time) {
        return 80ms + (time >= start ? increase : 0us);
      };
      EXPECT_LT(FindLastErrorTime(get_delay, 6ms), start + 6 * (80ms + increase) + 100ms)
          << "increase " << increase / 1ms << ", start " << start / 1ms;
    }
  }
}

TEST(ClockStartupTest, CorrectsTheOffsetSoonAfterADelayResumes) {
  for (Duration start = 0ms; start < 300ms; start += 20ms) {
    for (Duration end = start + 40ms; end < start + 200ms; end += 40ms) {
      const auto get_delay = [&](size_t, Duration time) {
        return time >= start && time < end ? 10ms : 60ms;
      };
      EXPECT_LT(FindLastErrorTime(get_delay, 6ms), end + 6 * 60ms + 100ms)
          << "start " << start / 1ms << ", end " << end / 1ms;
    }
  }
}

TEST(ClockStartupTest, CorrectsTheOffsetAfterADelayBeginsUnderJitter) {
  Random random(1);
  for (Duration start = 0ms; start < 300ms; start += 3ms) {
    const auto get_delay = [&](size_t, Duration time) {
      return FromMilliseconds((time >= start ? 95 : 40) + 20 * random.DrawFraction());
    };
    EXPECT_LT(FindLastErrorTime(get_delay, 8ms), 3s) << "start " << start / 1ms;
  }
}

// Returns a mixer's clock after 3 s in which one of each `distance` uplink packets has arrived. The
// two ends' clocks are equal.
ClockSync ReceiveUplinks(Duration uplink_delay, Duration downlink_delay, int distance) {
  ClockSync clock;
  for (TimePoint stamp{1s}; stamp < TimePoint{4s}; stamp += distance * kPacketInterval) {
    clock.CountPacket(distance);
    clock.ReceiveTiming(stamp + uplink_delay, {stamp, stamp - downlink_delay, 0us});
  }
  return clock;
}

TEST(ClockStartupTest, UncertaintyCoversTheOffsetErrorOfAFullQueue) {
  const ClockSync clock = ReceiveUplinks(410ms, 10ms, /*distance=*/2);
  const TimePoint stamp{4s};
  EXPECT_EQ(clock.ToLocalTime(stamp) - stamp, 200ms);
  EXPECT_EQ(clock.GetUncertainty(), 210ms);
  EXPECT_LE(clock.GetUnqueuedArrival(stamp), stamp + 10ms);
}

TEST(ClockStartupTest, LongRouteWithoutLossHasNoUncertainty) {
  const ClockSync clock = ReceiveUplinks(300ms, 300ms, /*distance=*/1);
  EXPECT_EQ(clock.GetUncertainty(), 0us);
  EXPECT_EQ(clock.GetUnqueuedArrival(TimePoint{4s}), TimePoint{4300ms});
}

Duration GetStarvedMixerDelay(size_t sender, Duration send_time) {
  return sender == kMixer && send_time < 1s ? 310ms : 10ms;
}

TEST(ClockStartupTest, CorrectsTheOffsetOnceAStarvedEndSendsInTime) {
  EXPECT_LT(FindLastErrorTime(GetStarvedMixerDelay, 6ms), 1100ms);
}

// To both ends, the first second looks like a symmetric link between other clocks.
TEST(ClockStartupKnownIssueTest, OffsetIsRightWhileAnEndSendsLate) {
  ExpectKnownFailure([] { EXPECT_EQ(FindLastErrorTime(GetStarvedMixerDelay, 20ms), 0us); });
}

}  // namespace
}  // namespace localemix
