#include "mixer/control/eviction_forwarder.h"

#include "lease/lease_timing.h"

namespace localemix {

void EvictionForwarder::ForwardLogin(const LoginAnnouncement& newest) {
  for (const auto& registration : registrations_.ListRegistrations(newest.player_id)) {
    if (registration.login < newest.login)
      homes_.GetUrgentMessage(registration.mixer_id).evictions.push_back(newest);
  }
}

void EvictionForwarder::ConfirmJoin(NodeId sender, const PlayerLogin& join) {
  const PendingJoin pending{sender, join, clock_.now + kMaxEvictionDelay};
  if (!homes_.IsComplete() || !AttemptConfirmation(pending)) pending_joins_.push_back(pending);
}

bool EvictionForwarder::AttemptConfirmation(const PendingJoin& pending) {
  for (const auto& registration : registrations_.ListRegistrations(pending.join.player_id)) {
    if (registration.login < pending.join.login) return false;
  }
  homes_.GetUrgentMessage(pending.sender).confirmed_joins.push_back(pending.join);
  return true;
}

void EvictionForwarder::RecordEviction(NodeId sender, const PlayerLogin& confirmation) {
  registrations_.AdvanceLogin(confirmation.player_id, sender, confirmation.login);
  needs_review_ = true;
}

void EvictionForwarder::Poll() {
  while (!pending_joins_.empty() && pending_joins_.front().expiry_time <= clock_.now)
    pending_joins_.pop_front();
  if (!homes_.IsComplete()) {
    needs_review_ = true;
  } else if (needs_review_ && clock_.now >= review_time_) {
    needs_review_ = false;
    review_time_ = clock_.now + HomeNetwork::kSiteBatchInterval;
    std::erase_if(pending_joins_, std::bind_front(&EvictionForwarder::AttemptConfirmation, this));
  }
}

}  // namespace localemix
