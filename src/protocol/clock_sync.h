#pragma once

#include <algorithm>
#include <optional>

#include "base/bytes.h"
#include "base/time.h"
#include "protocol/transit_floor.h"

namespace localemix {

// Both bounds are included.
struct TimeInterval {
  TimePoint start{};
  TimePoint end{};
  LOCALEMIX_FIELDS(start, end)
  bool operator==(const TimeInterval&) const = default;

  bool Overlaps(TimeInterval other) const { return start <= other.end && other.start <= end; }
  TimeInterval Unite(TimeInterval other) const {
    return {std::min(start, other.start), std::max(end, other.end)};
  }
};

// A reading of a remote clock, and the local time when it arrived.
struct ReceivedStamp {
  TimePoint stamp{};
  TimePoint arrival{};
};

// The timing fields that each packet of a link carries.
struct LinkTiming {
  TimePoint stamp{};         // The sender's clock.
  TimePoint echoed_stamp{};  // The newest stamp that the sender has received.
  Duration hold_time{-1};    // From that stamp's arrival until `stamp`. Negative: nothing received.
  LOCALEMIX_FIELDS(stamp, echoed_stamp, hold_time)
};

// Estimates a link's round trip and the remote clock's offset from the fastest recent packet in
// each direction. Assumes that the two directions are equally long.
class ClockSync {
 public:
  LinkTiming MakeTiming(TimePoint now) const;
  void ReceiveTiming(TimePoint arrival, const LinkTiming& timing);
  // See TransitFloor.
  void CountPacket(int64_t distance) { transit_.CountPacket(distance); }
  void ReportSharedQueue() { transit_.ReportSharedQueue(); }
  // For a link that may have opened behind a queue: its round trip's excess over
  // `route_round_trip` may be a wait in either direction, until its TransitFloor is confirmed. A
  // link with signs of a queue before then assumes 0 by itself.
  void AssumeRoute(Duration route_round_trip);

  // The round trip, the jitter and the conversions need one completed round trip.
  bool IsSynchronized() const { return sample_count_ > 0; }
  // False on a new link, also while a step of its offset awaits confirmation, and soon after any
  // step.
  bool IsSettled(TimePoint now) const { return now >= settled_time_; }
  // The minimum over the last one to two seconds, or the last few exchanges on a quiet link.
  Duration GetRoundTrip() const { return round_trip_; }
  // Of the last packet, so it shows an increase at once.
  Duration GetLatestRoundTrip() const { return latest_round_trip_; }
  // True if the last round trip shows enough jitter to misdate a frame, on a link with few samples.
  bool IsLatestSampleSlow() const { return latest_round_trip_ >= round_trip_ + 12ms; }
  // The mean excess of a round trip over the minimum.
  Duration GetJitter() const { return jitter_; }
  // When a packet with the remote `stamp` arrives if it waits in no queue. See TransitFloor.
  TimePoint GetUnqueuedArrival(TimePoint stamp) const { return stamp + transit_.GetFloor(); }
  // By how much ToLocalTime can be too late because of a queue. Normally 0.
  Duration GetUncertainty() const;
  TimePoint ToLocalTime(TimePoint remote_time) const { return remote_time - offset_; }
  TimePoint ToRemoteTime(TimePoint local_time) const { return local_time + offset_; }
  // Contains the local time of each instant of `remote`. Until the offset has settled, that holds
  // however unequal the two directions are, and afterwards if they differ by at most a quarter of
  // the round trip.
  TimeInterval ToLocalInterval(TimeInterval remote) const;

  // The newest remote stamp, and the local time at which it arrived.
  TimePoint GetNewestStamp() const { return newest_stamp_; }
  TimePoint GetNewestArrival() const { return newest_arrival_; }
  // The newest local stamp that the remote end has echoed.
  TimePoint GetNewestEcho() const { return newest_echo_; }

  // For prefetching: the end of the members that a sender reads, and of those that a sample does.
  const void* GetSendStateEnd() const { return &newest_echo_; }
  const void* GetSteadyStateEnd() const { return &steady_time_; }

 private:
  // No packet arrives before it is sent, so each direction bounds the offset from one side.
  struct OffsetBounds {
    Duration lower{};
    Duration upper{};

    Duration GetWidth() const { return upper - lower; }
    Duration GetMiddle() const { return lower + GetWidth() / 2; }

    OffsetBounds Intersect(const OffsetBounds& other) const {
      return {std::max(lower, other.lower), std::min(upper, other.upper)};
    }
  };

  void ResetBounds(const OffsetBounds& sample);
  // Discards the windows' bounds once all recent samples have had a much longer round trip.
  void FollowSlowerRoute(TimePoint arrival, const OffsetBounds& sample);
  // Adopts and confirms the offset of a route whose delays have been constant for two exchanges.
  void FollowSteadyRoute(TimePoint arrival, TimePoint echoed_stamp, const OffsetBounds& sample);
  void StartWindow(TimePoint arrival, const OffsetBounds& sample);
  void SetOffset(TimePoint arrival, Duration offset);
  void UpdateEstimates(TimePoint arrival, const OffsetBounds& sample);

  TimePoint newest_stamp_ = kDistantPast;
  TimePoint newest_arrival_ = kDistantPast;
  Duration round_trip_{};
  int sample_count_ = 0;  // In the current window.
  // The consecutive round trips that have differed from their predecessors.
  int8_t varying_count_ = 0;
  bool has_second_exchange_ = false;
  bool has_converged_ = false;
  bool is_confirmed_ = false;  // `offset_` does not rest on an exchange across a change of delay.

  TimePoint newest_echo_ = kDistantPast;
  Duration latest_round_trip_{};
  Duration jitter_{};
  Duration offset_{};  // Remote clock minus local clock.
  TimePoint window_start_ = kDistantPast;
  TimePoint step_time_ = kDistantFuture;  // When an unconfirmed step of the offset appeared.
  TimePoint update_time_ = kDistantPast;
  TimePoint settled_time_ = kDistantFuture;
  TimePoint slow_time_ = kDistantFuture;  // Since when all samples have been slow.
  TransitFloor transit_;                  // From the remote stamp to the local arrival.
  OffsetBounds current_;
  OffsetBounds previous_;
  Duration middle_{};             // Of the bounds, at the last update.
  Duration lowest_round_trip_{};  // Since convergence. It rises as fast as the offset may slew.
  std::optional<Duration> assumed_round_trip_;  // Of the route. See AssumeRoute.

  // Only until `is_confirmed_`.
  TimePoint steady_time_ = kDistantFuture;  // Since when all samples have been near `steady_`.
  OffsetBounds steady_;
  int steady_count_ = 0;                     // The samples since `steady_time_`.
  std::optional<Duration> replaced_offset_;  // From the first exchange.
};

}  // namespace localemix
