#pragma once

// The parts of an Attachment that each kind of work reads. An attachment is cold in every cache
// between two of its packets, so the number of cache lines decides what a packet costs.

#include "base/prefetch.h"
#include "mixer/attachment.h"

namespace localemix {

inline void PrefetchForPose(const Attachment& attachment) {
  PrefetchObject(attachment.index);
  attachment.link.PrefetchForReceiving();
  PrefetchRange(&attachment.role, &attachment.uplink.delay);
  PrefetchBytes(&attachment.uplink.delay, 1);
  PrefetchRange(&attachment.state.is_muted, &attachment.state.role_version);
  PrefetchRange(&attachment.emission, &attachment.emission.completeness);
}

// In addition to PrefetchForPose.
inline void PrefetchForVoice(const Attachment& attachment) {
  PrefetchRange(&attachment.identity, &attachment.role);
  PrefetchRange(&attachment.uplink.delay + 1, &attachment.uplink.block_difference);
  attachment.uplink.delay.PrefetchEstimate();
  PrefetchObject(attachment.preferences);
  PrefetchObject(attachment.planning.plan.second_uplinks);
}

// For any downlink packet.
inline void PrefetchForSending(const Attachment& attachment) {
  constexpr size_t kReportStateSize = 160;  // What ListenerCompleteness::MakeReport reads.
  PrefetchObject(attachment.index);
  attachment.link.PrefetchForSending();
  PrefetchRange(&attachment.role, &attachment.subscription.cells);
  PrefetchRange(&attachment.emission, &attachment.emission.completeness);
  PrefetchBytes(&attachment.emission.completeness, kReportStateSize);
  PrefetchRange(&attachment.emission.stream, &attachment.emission.stream.encoder);
}

// For a listener, in addition to PrefetchForSending.
inline void PrefetchForReview(const Attachment& attachment) {
  PrefetchObject(attachment.GetPose());
  PrefetchObject(attachment.uplink.gap_end);
  PrefetchObject(attachment.identity.player_id);
  PrefetchObject(attachment.silenced);
  PrefetchObject(attachment.report.cohort);
  PrefetchObject(attachment.emission.completeness);
  PrefetchRange(&attachment.emission.successor, &attachment.planning + 1);
}

}  // namespace localemix
