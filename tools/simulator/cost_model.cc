#include "simulator/cost_model.h"

namespace localemix {
namespace {

// Microseconds. docs/simulator.md says where they come from.
constexpr double kPollCost = 8;
constexpr double kReceivedPacketCost = 2.5;
constexpr double kSentPacketCost = 5;
constexpr double kForwardedFrameCost = 0.5;
constexpr double kDecodedFrameCost = 25;
constexpr double kMixCost = 12;
constexpr double kEncodedSlotCost = 4.5;  // At complexity 0.
constexpr double kEncodedSlotCostPerComplexity = 1.3;
constexpr double kPairSlotCost = 0.004;

}  // namespace

MixerCost EstimateMixerCost(const MixerStatus& status, uint64_t poll_count, int complexity) {
  const MixEngineCounters& engine = status.engine;
  const double serial =
      kPollCost * poll_count +
      kReceivedPacketCost * (status.received_client_packets + status.peers.received_packets) +
      kSentPacketCost * status.peers.sent_packets +
      kForwardedFrameCost * (status.router.sent_frames + status.router.received_frames);
  const double parallel =
      kSentPacketCost * status.sent_client_packets + kDecodedFrameCost * engine.decoded_frames +
      kMixCost * engine.encoded_mixes +
      (kEncodedSlotCost + kEncodedSlotCostPerComplexity * complexity) * engine.encoded_slots +
      kPairSlotCost * engine.mixed_pair_slots;
  return {serial * 1e-6, parallel * 1e-6};
}

}  // namespace localemix
