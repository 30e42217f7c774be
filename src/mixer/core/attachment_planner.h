#pragma once

#include "mixer/core/attachment_table.h"
#include "mixer/core/request_queue.h"

namespace localemix {

// The lease holder's decisions from the map: where to redirect a listener, and where its standby
// and second uplinks attach.
class AttachmentPlanner {
 public:
  AttachmentPlanner(const MixerClock& clock, const MixerView& view, ReservationLedger& ledger,
                    RequestQueue& requests, const MixEngine& engine)
      : clock_(clock), view_(view), ledger_(ledger), requests_(requests), engine_(engine) {}

  // Plans follow the view's map only if it has `epoch`.
  void SetCitableEpoch(Epoch epoch) { citable_epoch_ = epoch; }
  // Counts the standbys and evacuations of the core's listeners. Call about every 100 ms.
  void CountPlans(const AttachmentTable& attachments);
  // Reconsiders the plan if that is due, and sends the client what has changed.
  void UpdatePlan(Attachment& attachment);
  // Sends the controller a report about the listener, if one is due.
  void ReportListener(Attachment& attachment);

 private:
  // The map's assignment, unless an outage that has ended displaced the listener from its nearest
  // site. It then returns without waiting for the controller.
  Assignment FindAssignment(const Attachment& attachment) const;
  // The mixer of its site that replaces a failed owner until the map does. Otherwise kNoNode.
  NodeId FindSubstitute(const Attachment& attachment, NodeId owner_id) const;
  void PlanRedirect(Attachment& attachment, AttachmentPlan& plan) const;
  bool HearsCrowd(const Attachment& attachment) const;
  // Whether `owner` would grant a handover, with over `margin` of free capacity.
  bool HasRoom(const Member& owner, uint32_t margin) const;
  // `other_owner` is null if the listener is on its owner.
  void UpdateDwellEnd(Attachment& attachment, const Member* other_owner) const;
  void PlanStandby(const Attachment& attachment, AttachmentPlan& plan);
  void CountStandbys(const MixerEndpoint& mixer, int change);
  // The used part of the free capacity of `mixer`, or of this mixer's share of that of its site,
  // with one more standby. Above 1, its failover would not fit.
  double GetStandbyFill(const MixerEndpoint& mixer) const;
  // The nearest mixer of another site with room for the listener's failover, or else the least
  // full.
  const MixerEndpoint* FindStandbyWithRoom(const SiteDelays& delays) const;
  // Whether the listener moves to its standby because this mixer lacks the time to serve it.
  bool PlanShedding(const AttachmentPlan& plan);
  void PlanSecondUplinks(const Attachment& attachment, AttachmentPlan& plan) const;
  void UpdateDirectory(Attachment& attachment, bool is_partial) const;
  const MixerEndpoint* SelectSiteMixer(const Attachment& attachment, SiteId site) const;

  const MixerClock& clock_;
  const MixerView& view_;
  ReservationLedger& ledger_;
  RequestQueue& requests_;
  const MixEngine& engine_;
  Epoch citable_epoch_{};
  absl::flat_hash_map<NodeId, int> standby_counts_;
  struct SiteStandbys {
    int standby_count = 0;
    double free_count = 0;
  };
  std::array<SiteStandbys, kMaxSites> sites_{};
  double listener_scale_ = 1;   // The listeners of the mixer for each one of this core.
  uint32_t leaving_count_ = 0;  // This core's part of the count in `ledger_`.
};

}  // namespace localemix
