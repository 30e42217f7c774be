#include "simulator/cost_model.h"

#include <algorithm>

namespace localemix {
namespace {

// Microseconds, from scripts/fit_cost_model.py. See docs/simulator.md.
constexpr double kPollCost = 69.2;
constexpr double kReceivedPacketCost = 3.5;
constexpr double kSentPacketCost = 9.5;
constexpr double kForwardedFrameCost = 1.5;  // From a profile instead.
constexpr double kMixCost = 10;
constexpr double kPairSlotCost = 0.006;
constexpr double kOpusFrameCost = 39.6;
constexpr double kOpusSlotCost = 6.26;
// From profiles: the serial part of each packet's cost, and the share of a section that a worker
// uses.
constexpr double kSerialPacketCost = 1.1;
constexpr double kSectionEfficiency = 0.5;

}  // namespace

MixerCost EstimateMixerCost(const MixerStatus& status, uint64_t poll_count) {
  const MixEngineCounters& engine = status.engine;
  const auto received_count =
      static_cast<double>(status.received_client_packets + status.peers.received_packets);
  const auto sent_count =
      static_cast<double>(status.sent_client_packets + status.peers.sent_packets);
  const double serial =
      kSerialPacketCost * (received_count + sent_count) +
      kForwardedFrameCost * (status.router.sent_frames + status.router.received_frames);
  const double tasks = (kReceivedPacketCost - kSerialPacketCost) * received_count +
                       kMixCost * engine.encoded_mixes + kPairSlotCost * engine.mixed_pair_slots;
  // Most of the cost of a poll is that of workers waking each other.
  const double jobs = kPollCost * poll_count + (kSentPacketCost - kSerialPacketCost) * sent_count +
                      kOpusFrameCost * engine.decoded_frames + kOpusSlotCost * engine.encoded_slots;
  return {serial * 1e-6, tasks * 1e-6, jobs * 1e-6};
}

double MixerCost::GetBusyTime(size_t thread_count) const {
  const auto threads = static_cast<double>(thread_count);
  return std::max(serial + tasks / (1 + kSectionEfficiency * (threads - 1)), GetTotal() / threads);
}

}  // namespace localemix
