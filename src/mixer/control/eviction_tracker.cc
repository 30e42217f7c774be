#include "mixer/control/eviction_tracker.h"

#include "lease/lease_timing.h"

namespace localemix {

void EvictionTracker::TrackJoins(TimePoint now, std::vector<PendingJoin> joins) {
  const LocaleMap& map = follower_.GetMap();
  Batch batch{.joins = std::move(joins),
              .expiry_time = now + kMaxEvictionDelay,
              .message_count = network_.GetReliableMessageCount(),
              .members_digest = map.GetMembersDigest()};
  for (const Member& member : map.GetMembers()) {
    if (member.role != MemberRole::kMixer) continue;
    if (!network_.IsReachable(member.id)) return;
    batch.pending_recipients.push_back({member.id, network_.GetSessionTag(member.id)});
  }
  batches_.push_back(std::move(batch));
}

std::vector<PendingJoin> EvictionTracker::TakeAcknowledgedJoins(TimePoint now) {
  const LocaleMap& map = follower_.GetMap();
  std::erase_if(batches_, [&](const Batch& batch) {
    return batch.joins.empty() || now >= batch.expiry_time ||
           batch.members_digest != map.GetMembersDigest();
  });
  std::vector<PendingJoin> joins;
  // A newer epoch may have further mixers.
  if (map.GetEpoch() < follower_.GetHighestSeenEpoch()) return joins;
  for (Batch& batch : batches_) {
    std::vector<Recipient>& pending = batch.pending_recipients;
    while (!pending.empty() && HasAcknowledged(pending.back(), batch)) pending.pop_back();
    if (!pending.empty()) continue;
    joins.insert(joins.end(), batch.joins.begin(), batch.joins.end());
    batch.joins.clear();
  }
  return joins;
}

bool EvictionTracker::HasAcknowledged(const Recipient& recipient, const Batch& batch) const {
  // The end of a session discards its unacknowledged messages.
  return network_.GetSessionTag(recipient.id) == recipient.session_tag &&
         network_.IsAcknowledged(recipient.id, PeerChannel::kLogin, batch.message_count);
}

}  // namespace localemix
