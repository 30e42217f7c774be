#pragma once

#include <bit>

#include "channels/channel_counters.h"
#include "mixer/failover_gap_histogram.h"
#include "mixing/mix_engine.h"
#include "protocol/overload_level.h"
#include "routing/router.h"

namespace localemix {

// The conclusions of MixerControl about the whole mixer.
struct MixerState {
  bool is_serving = false;
  bool is_outside_map = false;  // Its current map does not list it. Implies `is_draining`.
  bool is_draining = false;
  bool is_drained = false;  // The process may exit.
  bool is_isolated = false;
  OverloadLevel overload_level = OverloadLevel::kNormal;
  uint32_t shed_frame_count = 0;   // See IsFrameShed.
  bool has_link_queue = false;     // See LinkSaturationMonitor::HasRecentQueue.
  bool is_full = false;            // It has no capacity for a join.
  uint32_t measured_capacity = 0;  // At most the configured one.
  uint32_t crowd_capacity = 0;     // See CapacityLimits.
  float utilization = 0;           // The busy share of all cores, the unused ones included.
  // Of the time of the cores in use, as LatenessMonitor measures it, over about 5 s.
  float late_share = 0;
  Duration receive_queue_delay{};  // The longest ReadProgress::GetQueueDelay of a core.
  Epoch epoch{};
  uint32_t attachment_count = 0;
  uint32_t active_core_count = 1;

  bool IsOverloaded() const { return overload_level >= OverloadLevel::kSaturated; }
};

// What each core and the control count separately. Every field consists of 64-bit integers.
struct MixerCounters {
  uint64_t listener_count = 0;  // Leases held.
  uint64_t standby_count = 0;
  // The rest count from the start of the process.
  uint64_t polls = 0;
  uint64_t received_client_packets = 0;
  uint64_t uplink_gaps = 0;  // The sum of CountGaps, modulo 2^64.
  uint64_t sent_client_packets = 0;
  uint64_t sent_client_bytes = 0;  // Without IP and UDP headers.
  uint64_t joins = 0;
  uint64_t answered_hellos = 0;
  uint64_t admitted_attachments = 0;
  uint64_t refused_attachments = 0;
  uint64_t handovers = 0;   // Leases received.
  uint64_t failovers = 0;   // Leases received.
  uint64_t migrations = 0;  // Attachments moved between cores.
  FailoverGapHistogram failover_gaps;
  uint64_t evictions = 0;
  uint64_t clamped_positions = 0;
  uint64_t rate_limited_packets = 0;
  PacketErrorCounts dropped_client_packets;
  MixEngineCounters engine;

  MixerCounters& operator+=(const MixerCounters& other) {
    static_assert(std::has_unique_object_representations_v<MixerCounters>);
    using Words = std::array<uint64_t, sizeof(MixerCounters) / sizeof(uint64_t)>;
    auto sums = std::bit_cast<Words>(*this);
    std::ranges::transform(sums, std::bit_cast<Words>(other), sums.begin(), std::plus());
    return *this = std::bit_cast<MixerCounters>(sums);
  }
};

struct MixerStatus : MixerState, MixerCounters {
  RouterCounters router;
  PeerCounters peers;
  ChannelCounters channels;
  uint64_t sent_reliable_messages = 0;
};

}  // namespace localemix
