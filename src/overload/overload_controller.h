#pragma once

#include <bitset>

#include "overload/capacity_estimator.h"
#include "overload/frame_shedder.h"
#include "overload/host_speed_monitor.h"
#include "overload/link_saturation_monitor.h"
#include "overload/load_sample.h"
#include "overload/peer_load.h"
#include "overload/sample_window.h"

namespace localemix {

// Decides a mixer's OverloadLevel. The two highest levels move listeners, which costs CPU time on
// both ends, so a mixer reaches them only while most of the cluster is not saturated.
// Not thread-safe.
class OverloadController {
 public:
  // Call each of these four about every 100 ms.
  void AddLoadSample(const LoadSample& sample);
  void AddPacketCounts(TimePoint now, PacketCounts client_counts, PacketCounts peer_counts) {
    link_.AddSample(now, client_counts, peer_counts);
  }
  void AddLinkQueueDelay(TimePoint now, Duration delay) { link_.AddQueueDelay(now, delay); }
  // `receive_queue_delay` is the longest wait in a standing queue of a socket, or 0.
  void UpdateLevel(TimePoint now, Duration receive_queue_delay, const PeerLoad& peers);

  OverloadLevel GetLevel() const { return level_; }
  // For the other mixers and the controller. A queue alone may be a crowd's, and lasts seconds at
  // most, so it does not make them replan every role of this mixer.
  OverloadLevel GetAdvertisedLevel() const {
    return is_degraded_ ? level_ : std::min(level_, OverloadLevel::kBacklogged);
  }
  bool HasLinkQueue(TimePoint now) const { return link_.HasRecentQueue(now); }
  Shortage GetShortage() const { return shortage_; }
  // The listeners that the mixer has kept up with. UINT32_MAX unless it has recently fallen behind.
  uint32_t GetListenerLimit() const { return listener_limits_.FindMin(); }
  // Whether listeners beyond the capacity should leave. After one late slot they would only return,
  // and between mixers that are all slow, moves would add to the load.
  bool AllowsShedding() const;
  uint32_t GetShedCount() const { return shedder_.GetShedCount(); }  // See IsFrameShed.
  double GetCostScale() const { return host_.GetCostScale(); }

 private:
  HostSpeedMonitor host_;
  LinkSaturationMonitor link_;
  FrameShedder shedder_;
  SampleWindow<double, kLoadSampleCount> utilizations_;
  SampleWindow<double, kLoadSampleCount> late_shares_;
  SampleWindow<uint32_t, kLoadSampleCount> listener_limits_{UINT32_MAX};
  std::bitset<kLoadSampleCount> behind_samples_;  // Those with a speed below 1.
  // Before the current one. A queue that is draining is shorter than one of these.
  SampleWindow<Duration, 2> previous_queue_delays_;
  double peer_cost_scale_ = 1;
  OverloadLevel core_level_ = OverloadLevel::kNormal;
  OverloadLevel level_ = OverloadLevel::kNormal;
  Shortage shortage_ = Shortage::kNone;
  TimePoint cluster_shortage_end_ = kDistantPast;
  bool is_throttled_ = false;
  bool has_growing_queue_ = false;
  bool is_degraded_ = false;
};

}  // namespace localemix
