#pragma once

#include <deque>

#include "mixer/control/login_registry.h"
#include "mixer/control/state_registry.h"

namespace localemix {

// Registers each attachment with the nearest reachable home of its player, and answers the lookups
// of other mixers. An attachment carries no voice until it has the home's newest login and
// StateRecords. That normally takes one message each way, inside the site.
class HomeLookups {
 public:
  HomeLookups(const MixerClock& clock, const MixerView& view, const PeerNetwork& network,
              HomeNetwork& homes, RegistrationTable& registrations, AttachmentRegistry& attachments,
              LoginRegistry& logins, StateRegistry& states);

  // Call directly after PostAttachment.
  void StartLookup(AttachmentRecord& record);
  // Repairs the registrations that a change of the mixers has voided, and repeats some before they
  // expire. Call about every kStatusInterval.
  void UpdateRegistrations();
  // Also polls the HomeNetwork and the LoginRegistry.
  TimePoint Poll();

 private:
  struct Deadline {
    TimePoint time{};
    ConnectionId connection_id{};
  };

  // Returns kNoNode if no home other than `excluded_id` is reachable.
  NodeId FindNearestHome(PlayerId player_id, NodeId excluded_id) const;
  bool IsRegistered(const AttachmentRecord& record) const;
  void RegisterAttachment(AttachmentRecord& record, bool is_urgent);
  HomeLookup MakeLookup(const AttachmentRecord& record, bool needs_answer) const;
  void FinishLookup(AttachmentRecord& record);
  void ReceiveMessage(NodeId sender, const HomeMessage& message);
  void ReceiveAnswer(NodeId sender, const HomeAnswer& answer);

  const MixerClock& clock_;
  const MixerView& view_;
  const PeerNetwork& network_;
  HomeNetwork& homes_;
  RegistrationTable& registrations_;
  AttachmentRegistry& attachments_;
  LoginRegistry& logins_;
  StateRegistry& states_;
  std::deque<Deadline> deadlines_;
  TimePoint refresh_time_ = kDistantPast;
  uint64_t refresh_group_ = 0;
};

}  // namespace localemix
