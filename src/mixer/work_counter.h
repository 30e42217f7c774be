#pragma once

#include "mixer/mixer_status.h"
#include "mixing/timeline.h"
#include "placement/mixer_cost.h"

namespace localemix {

// The work of a core since its start, in the units of the cost model.
inline MixerWork CountCoreWork(const MixerCounters& counters) {
  const auto to_double = [](uint64_t count) { return static_cast<double>(count); };
  const double far_pair_slots = to_double(counters.engine.crowd_pair_slots) -
                                kNearVoiceCount * to_double(counters.engine.crowd_slots);
  return {.polls = to_double(counters.polls),
          .received_client_packets = to_double(counters.received_client_packets),
          .sent_packets = to_double(counters.sent_client_packets),
          .decoded_frames = to_double(counters.engine.decoded_frames),
          .mixes = to_double(counters.engine.encoded_mixes),
          .encoded_frames = to_double(counters.engine.encoded_slots) / kSlotsPerFrame,
          .near_pair_frames =
              (to_double(counters.engine.mixed_pair_slots) - far_pair_slots) / kSlotsPerFrame,
          .far_pair_frames = far_pair_slots / kSlotsPerFrame};
}

// The same for the control.
inline MixerWork CountControlWork(const RouterCounters& router, const PeerCounters& peers,
                                  const MixerCounters& counters) {
  return {.received_peer_packets = static_cast<double>(peers.received_packets),
          .sent_packets = static_cast<double>(peers.sent_packets),
          .published_frames = static_cast<double>(router.published_frames),
          .received_frames = static_cast<double>(router.received_frames),
          .sent_frames = static_cast<double>(router.sent_frames),
          .hellos = static_cast<double>(counters.answered_hellos),
          .new_attachments = static_cast<double>(counters.admitted_attachments)};
}

// Turns a growing count of work into the busy share that the cost model gives for it.
class WorkSampler {
 public:
  // Covers the time since the previous call, and is 0 at the first.
  double TakeUtilization(TimePoint now, const MixerWork& total_work) {
    const double total = EstimateMixerCost(total_work);
    const double seconds = total - std::exchange(sampled_seconds_, total);
    const std::optional<TimePoint> start = std::exchange(sample_time_, now);
    return start && now > *start ? seconds / ToSeconds(now - *start) : 0;
  }

 private:
  std::optional<TimePoint> sample_time_;
  double sampled_seconds_ = 0;
};

}  // namespace localemix
