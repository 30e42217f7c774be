#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <bitset>

#include "speakers/arena.h"
#include "speakers/slot_batch.h"

namespace localemix {

// Tracks, for each route of one speaker, until when no teleport marker was due to arrive on it. A
// route is identified by its ingress site, because each ingress sends its own markers.
class RouteConfirmations {
 public:
  // Call for every copy of every frame, in any order.
  void AddFrame(TimePoint arrival, const VoiceFrame& frame);
  // `marker` has `confirmed_sites`. Its `queue_time` is what the network's jitter has added to its
  // transit.
  void AddConfirmation(const VoiceFrame& marker);
  ConfirmedRoutes ListRoutes(Arena& arena) const;

 private:
  struct Route {
    SiteId ingress_site{};
    TimePoint confirmation_time = kDistantPast;
    uint32_t newest_sequence = 0;
    std::bitset<128> received_frames;       // By their distance from `newest_sequence`.
    std::array<Duration, 2> max_jitters{};  // Of the current period and the previous one.
    TimePoint period_end = kDistantPast;

    // Returns the highest recent jitter.
    Duration RecordJitter(TimePoint time, Duration jitter);
    // Returns false if the route has delivered `sequence` before, or may have.
    bool RecordFrame(uint32_t sequence);
  };

  absl::InlinedVector<Route, 2> routes_;
};

}  // namespace localemix
