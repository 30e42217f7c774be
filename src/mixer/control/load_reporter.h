#pragma once

#include "map/map_follower.h"
#include "mixer/control/attachment_registry.h"
#include "overload/sample_window.h"

namespace localemix {

// Tells the leading controller about this mixer and its listeners, and takes its standby hints.
class LoadReporter {
 public:
  LoadReporter(PeerNetwork& network, const MapFollower& follower, AttachmentRegistry& attachments,
               uint32_t thread_count);

  void ReportListener(const ListenerReport& report);
  // Sends the mixer's own report and the queued ones.
  void SendReports(const MixerView& view, const MixerCounters& totals, uint32_t free_join_count);

 private:
  void FlushListeners();
  void SendReport(const Report& report);

  PeerNetwork& network_;
  const MapFollower& follower_;
  const uint32_t thread_count_;
  // The controller gets their maximum. One late slot lowers the capacity for 1.5 s, and the
  // listeners that placement moved for it would all return.
  SampleWindow<uint32_t, 25> capacities_;
  Report batch_ = ListenerReports{};
  size_t batch_size_ = 0;  // Encoded bytes.
};

}  // namespace localemix
