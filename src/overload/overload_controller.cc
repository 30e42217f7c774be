#include "overload/overload_controller.h"

namespace localemix {
namespace {

// Half of the 200 ms for which a position is valid. Mixes start to expire behind a longer queue.
constexpr Duration kFailingQueueDelay = 100ms;
// A thread that waits for a core is late without being busy.
constexpr double kSaturatedLateShare = 0.1;
// A queue that shortens by less than this in two updates is not draining.
constexpr Duration kMinQueueDrain = 10ms;
// Mixers that share a cause saturate in turn, and the moves at its end would renew it.
constexpr Duration kClusterShortageHoldTime = 2s;
// Throttling saves about a quarter of the work, so the normal packet rate fits below this.
constexpr double kMinThrottledUtilization = 0.72;

constexpr size_t kMinSheddingSampleCount = 4;

// Most of a small cluster, a quarter of a larger one, or the few mixers that have a third of the
// listeners. Fewer may be one slow host or site.
bool IsShortageWidespread(const PeerLoad& peers, bool is_saturated) {
  constexpr size_t kMinMinorityCount = 5;
  constexpr size_t kMinLoadedCount = 3;
  const size_t saturated_count = peers.saturated_count + (is_saturated ? 1 : 0);
  const size_t mixer_count = peers.mixer_count + 1;
  return 2 * saturated_count > mixer_count ||
         (saturated_count >= kMinMinorityCount && 4 * saturated_count >= mixer_count) ||
         (saturated_count >= kMinLoadedCount && 3 * peers.saturated_listener_share >= 1);
}

}  // namespace

void OverloadController::AddLoadSample(const LoadSample& sample) {
  utilizations_.AddSample(sample.utilization);
  late_shares_.AddSample(sample.late_share);
  // The utilization stops at 1, so only the speed shows the size of a shortage.
  listener_limits_.AddSample(
      sample.speed < 1 ? static_cast<uint32_t>(std::max(
                             sample.listener_count * sample.speed * kTargetUtilization, 1.0))
                       : UINT32_MAX);
  (behind_samples_ <<= 1)[0] = sample.speed < 1;
  host_.AddSample(sample.active_utilization, sample.active_utilization / sample.cost_scale,
                  peer_cost_scale_);
  shedder_.AddSample(sample, has_growing_queue_);
  core_level_ = sample.core_level;
}

bool OverloadController::AllowsShedding() const {
  return shortage_ != Shortage::kClusterWide &&
         (behind_samples_.none() || behind_samples_.count() >= kMinSheddingSampleCount ||
          utilizations_.FindMedian() >= kSaturatedUtilization);
}

void OverloadController::UpdateLevel(TimePoint now, Duration receive_queue_delay,
                                     const PeerLoad& peers) {
  using enum OverloadLevel;
  const bool lacks_cpu_time = utilizations_.FindMedian() >= kSaturatedUtilization ||
                              GetListenerLimit() < UINT32_MAX || GetShedCount() > 0;
  // After a stall, the queue is long at once, and then drains.
  has_growing_queue_ = receive_queue_delay > 0us && previous_queue_delays_.FindMin() > 0us &&
                       receive_queue_delay + kMinQueueDrain > previous_queue_delays_.FindMax();
  const bool has_lasting_queue = has_growing_queue_ && receive_queue_delay >= kFailingQueueDelay;
  previous_queue_delays_.AddSample(receive_queue_delay);
  peer_cost_scale_ = peers.median_cost_scale;

  is_throttled_ =
      lacks_cpu_time || (is_throttled_ && utilizations_.FindMedian() >= kMinThrottledUtilization);

  level_ = std::max(core_level_, is_throttled_ || HasLinkQueue(now) ? kThrottled : kNormal);
  if (lacks_cpu_time || late_shares_.FindMedian() >= kSaturatedLateShare)
    level_ = std::max(level_, kSaturated);
  if (receive_queue_delay > 0us || link_.IsSaturated(now)) level_ = kBacklogged;
  if (IsShortageWidespread(peers, level_ >= kSaturated))
    cluster_shortage_end_ = now + kClusterShortageHoldTime;
  const bool is_cluster_saturated = now < cluster_shortage_end_;
  is_degraded_ = !is_cluster_saturated && host_.IsSlow() && peers.has_room_for_all_listeners;
  if (is_degraded_) level_ = lacks_cpu_time ? kFailing : kDegraded;
  if (has_lasting_queue && !is_cluster_saturated) level_ = kFailing;
  shortage_ = level_ >= kSaturated ? Shortage::kLocal : Shortage::kNone;
  if (is_cluster_saturated) shortage_ = Shortage::kClusterWide;
}

}  // namespace localemix
