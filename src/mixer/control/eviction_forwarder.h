#pragma once

#include <deque>

#include "mixer/control/home_network.h"
#include "mixer/control/registration_table.h"

namespace localemix {

// A home's part of an eviction. It passes a login on to the mixers that have registered an older
// one, and confirms a join once they have evicted it (rule 12).
class EvictionForwarder {
 public:
  EvictionForwarder(const MixerClock& clock, HomeNetwork& homes, RegistrationTable& registrations)
      : clock_(clock), homes_(homes), registrations_(registrations) {}

  void ForwardLogin(const LoginAnnouncement& newest);
  // Confirms `join` to `sender`, now or later. Call after ForwardLogin.
  void ConfirmJoin(NodeId sender, const PlayerLogin& join);
  void RecordEviction(NodeId sender, const PlayerLogin& confirmation);
  // Confirms the joins that have waited for the HomeNetwork, and drops the expired ones.
  void Poll();

 private:
  struct PendingJoin {
    NodeId sender{};
    PlayerLogin join;
    TimePoint expiry_time{};  // When it emits without a confirmation.
  };

  // Returns whether it has sent the confirmation.
  bool AttemptConfirmation(const PendingJoin& pending);

  const MixerClock& clock_;
  HomeNetwork& homes_;
  RegistrationTable& registrations_;
  std::deque<PendingJoin> pending_joins_;
  bool needs_review_ = false;  // Of `pending_joins_`.
  TimePoint review_time_ = kDistantPast;
};

}  // namespace localemix
