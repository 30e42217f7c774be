#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace localemix {

// Bounds the wait of received packets in a standing queue of the network before this mixer. A link
// that opens behind that queue dates its packets too late by half of the wait.
class LinkQueueEstimator {
 public:
  // The round trip of every client includes the wait.
  void AddClientRoundTrip(Duration round_trip) {
    min_round_trip_ = std::min(min_round_trip_, round_trip);
    delay_ = std::min(delay_, round_trip);
  }
  // Call periodically, with MixerState::link_queue_delay.
  void StartPeriod(Duration peer_queue_delay) {
    delay_ = std::min(peer_queue_delay, std::exchange(min_round_trip_, Duration::max()));
  }

  Duration GetDelay() const { return delay_ >= kMinDelay ? delay_ : 0us; }

 private:
  // The route to the nearest client can explain a shorter round trip.
  static constexpr Duration kMinDelay = 100ms;

  Duration min_round_trip_ = Duration::max();  // Of the current period.
  Duration delay_{};
};

}  // namespace localemix
