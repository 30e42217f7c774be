#pragma once

#include <array>
#include <optional>

#include "base/bytes.h"
#include "base/time.h"

namespace localemix {

// The timing fields that each packet of a link carries.
struct LinkTiming {
  TimePoint stamp{};         // The sender's clock.
  TimePoint echoed_stamp{};  // The newest stamp that the sender has received.
  Duration hold_time{-1};    // From that stamp's arrival until `stamp`. Negative: nothing received.
  LOCALEMIX_FIELDS(stamp, echoed_stamp, hold_time)
};

// Estimates a link's round trip and the remote clock's offset from the fastest recent exchange.
// Assumes that the two directions are equally long.
class ClockSync {
 public:
  LinkTiming MakeTiming(TimePoint now) const;
  void ReceiveTiming(TimePoint arrival, const LinkTiming& timing);

  // The three getters below need one completed round trip.
  bool IsSynchronized() const { return sample_count_ > 0; }
  // The minimum over the last one to two seconds, or the last few exchanges on a quiet link.
  Duration GetRoundTrip() const { return GetBestSample().round_trip; }
  // The mean excess of a round trip over that minimum.
  Duration GetJitter() const { return jitter_; }
  TimePoint ToLocalTime(TimePoint remote_time) const {
    return remote_time - GetBestSample().offset;
  }

  // The newest remote stamp, and the local time at which it arrived.
  TimePoint GetNewestStamp() const { return newest_stamp_; }
  TimePoint GetNewestArrival() const { return newest_arrival_; }
  // The newest local stamp that the remote end has echoed.
  TimePoint GetNewestEcho() const { return newest_echo_; }

 private:
  struct Sample {
    Duration round_trip{};
    Duration offset{};  // Remote clock minus local clock.
  };

  const Sample& GetBestSample() const {
    return current_.round_trip <= previous_.round_trip ? current_ : previous_;
  }

  TimePoint newest_stamp_ = kDistantPast;
  TimePoint newest_arrival_ = kDistantPast;
  TimePoint newest_echo_ = kDistantPast;
  TimePoint window_start_ = kDistantPast;
  Sample current_;
  Sample previous_;
  Duration jitter_{};
  int sample_count_ = 0;  // In the current window.
};

}  // namespace localemix
