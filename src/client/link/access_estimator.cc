#include "client/link/access_estimator.h"

#include <algorithm>
#include <cmath>

#include "client/client_timing.h"

namespace localemix {
namespace {

// Before any packet has arrived, the loss rate is this, with the weight of that many packets.
constexpr float kPriorLossRate = 0.004F;
constexpr float kPriorPacketCount = 50;
constexpr float kDecayPerPacket = 0.999F;
// A longer gap is an outage, which says little about the steady loss rate.
constexpr int64_t kMaxBurstLength = 3;
// The accepted probability that a packet starts a run of losses that outlasts the allowance: about
// one run in 100 hours.
constexpr float kTimeoutProbability = 1e-7F;

}  // namespace

void AccessEstimator::AddRoundTripExcess(TimePoint now, Duration excess) {
  const bool starts_window = now >= window_end_;
  if (starts_window) {
    window_end_ = now + kClientTiming.jitter_window;
    ++window_count_;
  }
  Duration& peak = peaks_[(window_count_ - 1) % peaks_.size()];
  if (!starts_window && excess <= peak) return;
  peak = std::clamp(excess, 0us, kClientTiming.max_jitter_bound);

  auto sorted = peaks_;
  std::sort(sorted.begin(), sorted.end(), std::greater{});
  jitter_bound_ = sorted[(std::min(window_count_, peaks_.size()) - 1) / 2];
}

void AccessEstimator::LossCounter::AddPacket(int64_t skipped_count) {
  // A late packet has been counted as lost.
  const auto lost = static_cast<float>(std::clamp<int64_t>(skipped_count, -1, kMaxBurstLength));
  lost_count = std::max(lost_count * kDecayPerPacket + lost, kTimeoutProbability);
  packet_count = packet_count * kDecayPerPacket + lost + 1;
}

float AccessEstimator::LossCounter::GetRate() const {
  return (lost_count + kPriorLossRate * kPriorPacketCount) / (packet_count + kPriorPacketCount);
}

void AccessEstimator::AddPacket(int64_t skipped_count, bool is_congested) {
  losses_.AddPacket(skipped_count);
  if (!is_congested) route_losses_.AddPacket(skipped_count);
  if (std::abs(GetLossRate() - allowance_loss_rate_) > allowance_loss_rate_ / 64)
    UpdateLossAllowance();
}

void AccessEstimator::ResetLossRate() {
  losses_ = route_losses_ = {};
  UpdateLossAllowance();
}

void AccessEstimator::UpdateLossAllowance() {
  allowance_loss_rate_ = GetLossRate();
  const float run_length = std::log(kTimeoutProbability) / std::log(GetLossRate());
  loss_allowance_ =
      std::clamp(std::chrono::duration_cast<Duration>((run_length - 2) * kKeepaliveInterval), 0us,
                 kClientTiming.max_loss_allowance);
}

}  // namespace localemix
