#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "map/map_follower.h"
#include "mixer/control/attachment_registry.h"
#include "mixer/control/eviction_forwarder.h"

namespace localemix {

// Makes a player's newest login evict its older ones on every mixer.
//
// A mixer announces each login that it admits to the player's homes, which forward it to the mixers
// that have registered an older one. A mixer that knows a newer login answers with that. A mixer
// remembers a login for a minute or two, and for as long as it is attached.
class LoginRegistry {
 public:
  LoginRegistry(const MixerClock& clock, const MixerView& view, PeerNetwork& network,
                const MapFollower& follower, HomeNetwork& homes, RegistrationTable& registrations,
                EventOutbox& events, AttachmentRegistry& attachments, MixerCounters& counters);

  bool IsSuperseded(PlayerId player_id, const Login& login) const {
    return login < FindNewestLogin(player_id).login;
  }
  // The newer start that supersedes `login`, if both have the same generation.
  std::optional<WinningStart> FindWinningStart(PlayerId player_id, const Login& login) const;
  // A starting client probes mixers of each site, and each passes an unknown login on to the home
  // in its site. So an older login ends one trip after the start, long before the new one emits.
  void ObserveHello(const Identity& identity, const Login& login, TimePoint client_time,
                    Duration client_age);
  // Whether `login` has sent a Hello long after the one of `client_time`.
  bool IsReplayed(PlayerId player_id, const Login& login, TimePoint client_time) const;
  // Starts the eviction of older logins, and sets `record.join_time` to kMaxEvictionDelay after the
  // client's start (rule 12). An EvictionResult follows once every home has confirmed the login.
  // `is_announced` tells whether another mixer has announced it too.
  void AnnounceJoin(AttachmentRecord& record, bool is_announced);
  // For a login that changes its mixer, or that the homes would otherwise forget.
  void AnnounceLogin(const AttachmentRecord& record);
  // Tells the previous holder, to which the client's own packets may be lost.
  void AnnounceHolderChange(const AttachmentRecord& record, const HolderChange& change);
  LoginAnnouncement MakeAnnouncement(PlayerId player_id) const;
  // Answers with the newer login, if there is one.
  void ReceiveAnnouncement(NodeId sender, const LoginAnnouncement& announcement);
  // Asks a joining client to carry its login to the mixers that no announcement reaches.
  void RequestEvictionProbes(Attachment& attachment) const;
  // Saves that client a round trip, if `reply` then stays smaller than its Hello of `hello_size`.
  void AddEvictionAddresses(const AddressScope& scope, size_t hello_size, HelloReply& reply) const;
  // Call when a session with the mixer `peer` starts. Sends it the listeners whose home it is.
  void SendAllLogins(NodeId peer);
  void Poll();

 private:
  struct KnownLogin {
    Login login;
    UnixTime issued_at{};
    TimePoint first_time = kDistantFuture;  // The client had started by then.
    TimePoint hello_time = kDistantPast;    // Of its newest Hello, on the client's clock.
  };

  // The time in which an announcement that has left reaches every mixer despite one lost packet.
  Duration ComputeEvictionDelay(bool is_announced) const;
  // The mixers that have registered with an unreachable home get `announcement` directly.
  void BypassUnreachableHome(const HomeTable::Home& home, const LoginAnnouncement& announcement);
  void EvictOlderLogins(PlayerId player_id, const Login& login);
  KnownLogin FindNewestLogin(PlayerId player_id) const;
  std::vector<Address> ListUnreachableMixers(const AddressScope& scope) const;
  // Returns whether `login` is newer than all that were known.
  bool ObserveLogin(PlayerId player_id, const KnownLogin& observed);
  void ReceiveMessage(NodeId sender, const HomeMessage& message);
  void RecordConfirmation(NodeId home_id, const PlayerLogin& join);

  const MixerClock& clock_;
  const MixerView& view_;
  const PeerNetwork& network_;
  const MapFollower& follower_;
  HomeNetwork& homes_;
  RegistrationTable& registrations_;
  EventOutbox& events_;
  AttachmentRegistry& attachments_;
  MixerCounters& counters_;
  EvictionForwarder forwarder_;
  absl::flat_hash_map<PlayerId, KnownLogin> recent_logins_;
  absl::flat_hash_map<PlayerId, KnownLogin> older_logins_;
  TimePoint rotation_time_ = kDistantPast;
  std::vector<ConnectionId> confirmed_joins_;  // By all their homes.
};

}  // namespace localemix
