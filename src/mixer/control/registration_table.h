#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "protocol/handshake.h"

namespace localemix {

// A mixer repeats its logins and registrations at this interval. Others keep them for longer.
inline constexpr Duration kLoginRefreshInterval = 40s;
inline constexpr Duration kLoginRotationInterval = 60s;

// On a home: the mixers that have, or recently had, an attachment of each player.
class RegistrationTable {
 public:
  struct Registration {
    NodeId mixer_id{};
    Login login;                           // The oldest that may still be attached there.
    TimePoint lookup_time = kDistantPast;  // Of the mixer's newest attachment.
  };
  using Registrations = absl::InlinedVector<Registration, 2>;

  void AddRegistration(PlayerId player_id, const Registration& registration);
  // Call when `mixer_id` has confirmed that it has no login before `login`.
  void AdvanceLogin(PlayerId player_id, NodeId mixer_id, const Login& login);
  // A mixer can occur twice.
  Registrations ListRegistrations(PlayerId player_id) const;
  // Forgets the registrations from before the previous call.
  void RotateRegistrations() { older_ = std::exchange(recent_, {}); }

 private:
  absl::flat_hash_map<PlayerId, Registrations> recent_;
  absl::flat_hash_map<PlayerId, Registrations> older_;
};

}  // namespace localemix
