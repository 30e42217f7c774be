#pragma once

#include "mixer/mixer.h"
#include "mixing/timeline.h"
#include "placement/mixer_cost.h"

namespace localemix {

// A mixer's work since its start, in the units of the cost model.
inline MixerWork CountWork(const MixerStatus& status, uint64_t poll_count) {
  constexpr double kNarrowbandSaving = 0.2;  // Of the encoder's time.
  const auto to_double = [](uint64_t count) { return static_cast<double>(count); };
  return {.polls = to_double(poll_count),
          .received_client_packets = to_double(status.received_client_packets),
          .received_peer_packets = to_double(status.peers.received_packets),
          .sent_packets = to_double(status.sent_client_packets + status.peers.sent_packets),
          .published_frames = to_double(status.router.published_frames),
          .received_frames = to_double(status.router.received_frames),
          .sent_frames = to_double(status.router.sent_frames),
          .decoded_frames = to_double(status.engine.decoded_frames),
          .mixes = to_double(status.engine.encoded_mixes),
          .encoded_frames = (to_double(status.engine.encoded_slots) -
                             kNarrowbandSaving * to_double(status.engine.narrowband_slots)) /
                            kSlotsPerFrame,
          .pair_frames = to_double(status.engine.mixed_pair_slots) / kSlotsPerFrame};
}

}  // namespace localemix
