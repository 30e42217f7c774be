#include "simulator/cost_model.h"

namespace localemix {
namespace {

// Microseconds, from scripts/fit_cost_model.py. See docs/simulator.md.
constexpr double kPollCost = 69.2;
constexpr double kReceivedPacketCost = 3.5;
constexpr double kSentPacketCost = 9.5;
constexpr double kForwardedFrameCost = 1.5;  // From a profile instead.
constexpr double kMixCost = 10;
constexpr double kPairSlotCost = 0.0272;
constexpr double kOpusFrameCost = 39.6;
constexpr double kOpusSlotCost = 6.26;

}  // namespace

MixerCost EstimateMixerCost(const MixerStatus& status, uint64_t poll_count) {
  const MixEngineCounters& engine = status.engine;
  const double serial =
      kReceivedPacketCost * (status.received_client_packets + status.peers.received_packets) +
      kSentPacketCost * status.peers.sent_packets +
      kForwardedFrameCost * (status.router.sent_frames + status.router.received_frames);
  // Most of the cost of a poll is that of waking the workers.
  const double parallel =
      kPollCost * poll_count + kSentPacketCost * status.sent_client_packets +
      kMixCost * engine.encoded_mixes + kPairSlotCost * engine.mixed_pair_slots +
      kOpusFrameCost * engine.decoded_frames + kOpusSlotCost * engine.encoded_slots;
  return {serial * 1e-6, parallel * 1e-6};
}

}  // namespace localemix
