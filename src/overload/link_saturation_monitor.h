#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/time.h"

namespace localemix {

// Received packets since the start of the process.
struct PacketCounts {
  uint64_t packet_count = 0;
  uint64_t gap_count = 0;  // Modulo 2^64, because a reordered packet cancels a gap.
};

// Detects that a mixer's own link is saturated: it loses many packets of both clients and servers.
// A short queue adds too little delay for the clients to tell that from a loss on their own links.
// The servers' gaps count only behind a queue, because throttling does not reduce random loss.
class LinkSaturationMonitor {
 public:
  void AddSample(TimePoint now, PacketCounts client_counts, PacketCounts peer_counts) {
    if (now < window_end_ ||
        client_counts.packet_count < client_counts_.packet_count + kMinWindowPackets ||
        peer_counts.packet_count < peer_counts_.packet_count + kMinWindowPackets)
      return;
    const bool is_lossy =
        IsLossy(client_counts_, client_counts) && IsLossy(peer_counts_, peer_counts);
    // One window may only hold the end of an outage on every link.
    if (std::exchange(was_lossy_, is_lossy) && is_lossy) saturation_end_ = now + kHoldTime;
    client_counts_ = client_counts;
    peer_counts_ = peer_counts;
    window_end_ = now + kMinWindowDuration;
  }

  // `delay` is PeerNetwork::FindSharedQueueDelay. Call about every 100 ms.
  void AddQueueDelay(TimePoint now, Duration delay) {
    if (delay < kMinQueueDelay) return;
    queue_end_ = std::min(std::max(queue_end_, now + kMinQueueHoldTime) + kQueueHoldStep,
                          now + kMaxQueueHoldTime);
  }

  // A long queue shows before it loses packets. It counts for longer the longer it has stood,
  // because the clients then repair its damage.
  bool HasRecentQueue(TimePoint now) const { return now < queue_end_; }
  bool IsSaturated(TimePoint now) const { return now < saturation_end_; }

 private:
  static constexpr Duration kMinQueueDelay = 15ms;
  static constexpr Duration kMinQueueHoldTime = 1s;
  static constexpr Duration kQueueHoldStep = 200ms;
  static constexpr Duration kMaxQueueHoldTime = 3s;
  static constexpr uint64_t kMinWindowPackets = 50;
  static constexpr Duration kMinWindowDuration = 250ms;
  static constexpr Duration kHoldTime = 2s;
  static constexpr int64_t kMaxGapPercent = 15;  // Up to this, repeated frames repair most losses.

  static bool IsLossy(PacketCounts start, PacketCounts end) {
    return 100 * static_cast<int64_t>(end.gap_count - start.gap_count) >
           kMaxGapPercent * static_cast<int64_t>(end.packet_count - start.packet_count);
  }

  PacketCounts client_counts_;  // Both at the start of the window.
  PacketCounts peer_counts_;
  TimePoint window_end_ = kDistantPast;
  bool was_lossy_ = false;
  TimePoint saturation_end_ = kDistantPast;
  TimePoint queue_end_ = kDistantPast;
};

}  // namespace localemix
