#include "benchmarks/placement/mixer_model.h"

#include <cmath>

#include "mixer/peer_capacities.h"
#include "overload/load_sample.h"
#include "placement/load_model.h"

namespace localemix {
namespace {

// Rough fits to hosts with 5 threads; see journal/handover-budget.md.
constexpr double kFixedUtilization = 0.1;
// The next four are in average listeners.
constexpr double kSilentListenerCost = 0.55;
constexpr double kVoiceCost = 1.2;
constexpr double kPairCost = 0.001;
constexpr double kHandoverListenerCost = 3;  // In the step of the handover.
constexpr double kMaxNoise = 0.12;
constexpr uint32_t kThreadCount = 5;
constexpr double kJoinCapacityShare = 11.0 / 12;

}  // namespace

MixerModel::MixerModel(const HostModelConfig& config, const Member& member)
    : config_(config),
      capacity_(member.capacity),
      random_(ToInteger(member.id)),
      is_slow_(random_.DrawFraction() < config.slow_host_share) {}

void MixerModel::UpdateLoad(const MixerDemand& load) {
  if (config_.saturation_count == 0) return;
  const uint32_t listener_count = load.listener_count;
  noise_ = std::lerp(noise_, kMaxNoise * (2 * random_.DrawFraction() - 1), 0.3);
  if (is_slow_ && random_.DrawFraction() < 0.1) speed_ = 0.35 + 0.45 * random_.DrawFraction();
  const double work = kSilentListenerCost * listener_count + kVoiceCost * load.voice_count +
                      kPairCost * load.pair_count +
                      kHandoverListenerCost * (reserved_count_ - report_.listener_count);
  const double demand =
      std::lerp(work / config_.saturation_count, 1, kFixedUtilization) * (1 + noise_) / speed_;
  capacities_.AddSample(std::max(
      listener_count * kTargetUtilization / demand,
      std::max(kTargetUtilization - demand, 0.05) * speed_ * config_.saturation_count / 2));
  const double measured_capacity = capacities_.FindMedian();
  report_ = {.listener_count = listener_count,
             .utilization = static_cast<float>(std::min(demand, 1.0)),
             .overload_level = demand >= kSaturatedUtilization ? OverloadLevel::kSaturated
                                                               : OverloadLevel::kNormal,
             .measured_capacity = std::min(static_cast<uint32_t>(measured_capacity), capacity_),
             .thread_count = kThreadCount,
             .crowd_capacity = ComputeCapacityLimits(capacity_, kThreadCount).crowd_capacity,
             .late_share = static_cast<float>(0.2 * (1 - speed_)),
             .free_join_count = static_cast<uint32_t>(
                 std::max(kJoinCapacityShare * capacity_ - listener_count, 0.0))};
  reserved_count_ = listener_count;
}

Duration MixerModel::GetQueueDelay() const {
  const double utilization = std::min(report_.utilization, 0.97F);
  return FromMilliseconds(2 * utilization / (1 - utilization) + 100 * report_.late_share);
}

bool MixerModel::ReserveListener(double max_count) {
  if (config_.saturation_count == 0) return true;
  const bool has_room =
      report_.overload_level < OverloadLevel::kSaturated && reserved_count_ < max_count;
  reserved_count_ += has_room ? 1 : 0;
  return has_room;
}

bool MixerModel::GrantJoin() {
  return ReserveListener(kJoinCapacityShare *
                         std::min<double>(capacity_, speed_ * config_.saturation_count));
}

bool MixerModel::GrantHandover() {
  return ReserveListener(1.0 * report_.measured_capacity - GetContendedRoom(capacity_));
}

}  // namespace localemix
