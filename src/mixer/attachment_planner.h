#pragma once

#include "mixer/ingress_selector.h"
#include "mixer/mixer_context.h"

namespace localemix {

// The lease holder's decisions from the map: where to redirect a listener, and where its standby
// and second uplinks attach.
class AttachmentPlanner {
 public:
  AttachmentPlanner(MixerContext& context, const IngressSelector& ingress_selector)
      : context_(context), ingress_selector_(ingress_selector) {}

  // Reconsiders the plan if that is due, and sends the client what has changed.
  void UpdatePlan(Attachment& attachment);

 private:
  void PlanRedirect(Attachment& attachment, AttachmentPlan& plan) const;
  void UpdateDwellEnd(Attachment& attachment, bool is_on_owner) const;
  void PlanStandby(const Attachment& attachment, AttachmentPlan& plan) const;
  // The nearest mixer of another site with room for the listener's failover, or else the least
  // full.
  const MixerEndpoint* FindStandbyWithRoom(const SiteDelays& delays) const;
  // Whether the listener moves to its standby because this mixer lacks the time to serve it.
  bool PlanShedding(const AttachmentPlan& plan) const;
  void PlanSecondUplinks(const Attachment& attachment, AttachmentPlan& plan) const;
  void UpdateDirectory(Attachment& attachment) const;
  const MixerEndpoint* SelectSiteMixer(const Attachment& attachment, SiteId site) const;

  MixerContext& context_;
  const IngressSelector& ingress_selector_;
};

}  // namespace localemix
