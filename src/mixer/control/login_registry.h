#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "mixer/control/attachment_registry.h"
#include "mixer/control/eviction_tracker.h"

namespace localemix {

// Makes a player's newest login evict its older ones on every mixer.
//
// A mixer announces each login that it admits, and a mixer that knows a newer one answers with
// that. A mixer remembers a login for a minute or two, and for as long as it is attached. It
// repeats those of its listeners before they are forgotten, and to a peer that restarts or
// reconnects.
class LoginRegistry {
 public:
  LoginRegistry(const MixerClock& clock, const MixerView& view, PeerNetwork& network,
                const MapFollower& follower, EventOutbox& events, AttachmentRegistry& attachments,
                MixerCounters& counters);

  bool IsSuperseded(PlayerId player_id, const Login& login) const {
    return login < FindNewestLogin(player_id).login;
  }
  // The newer start that supersedes `login`, if both have the same generation.
  std::optional<WinningStart> FindWinningStart(PlayerId player_id, const Login& login) const;
  // A starting client probes mixers of each site, and each passes an unknown login on to the
  // rest of its site. So an older login ends one trip after the start, long before the new one
  // emits.
  void ObserveHello(const Identity& identity, const Login& login, TimePoint client_time,
                    Duration client_age);
  // Whether `login` has sent a Hello long after the one of `client_time`.
  bool IsReplayed(PlayerId player_id, const Login& login, TimePoint client_time) const;
  // Starts the eviction of older logins, and sets `record.join_time` to kMaxEvictionDelay after the
  // client's start (rule 12). An EvictionResult follows once every mixer has acknowledged the
  // login. `is_announced` tells whether another mixer has announced it too.
  void AnnounceJoin(AttachmentRecord& record, bool is_announced);
  // For a login that changes its mixer.
  void AnnounceLogin(const AttachmentRecord& record);
  // Tells the previous holder, to which the client's own packets may be lost.
  void AnnounceHolderChange(const AttachmentRecord& record, const HolderChange& change);
  // Asks a joining client to carry its login to the mixers that no announcement reaches.
  void RequestEvictionProbes(Attachment& attachment) const;
  // Saves that client a round trip, if `reply` then stays smaller than its Hello of `hello_size`.
  void AddEvictionAddresses(const AddressScope& scope, size_t hello_size, HelloReply& reply) const;
  void SendAllLogins(NodeId peer);
  TimePoint Poll();

 private:
  struct Announcement {
    PlayerId player_id{};
    Login login;
    UnixTime issued_at{};  // Of its token. A login that a kick has revoked evicts none.
    Duration age{};        // As in WinningStart.
    std::optional<TimePoint> holder_change_stamp;  // As in Attachment.
    LOCALEMIX_FIELDS(player_id, login, issued_at, age, holder_change_stamp)
  };
  struct KnownLogin {
    Login login;
    UnixTime issued_at{};
    TimePoint first_time = kDistantFuture;  // The client had started by then.
    TimePoint hello_time = kDistantPast;    // Of its newest Hello, on the client's clock.
  };

  // The time in which an announcement reaches every mixer despite one lost packet.
  Duration ComputeEvictionDelay(bool is_announced) const;
  // An older login that returns from an outage does not wait for its announcement.
  void RefreshLogins();
  void EvictOlderLogins(PlayerId player_id, const Login& login);
  KnownLogin FindNewestLogin(PlayerId player_id) const;
  Announcement MakeAnnouncement(PlayerId player_id) const;
  std::vector<Address> ListUnreachableMixers(const AddressScope& scope) const;
  // Returns whether `login` is newer than all that were known.
  bool ObserveLogin(PlayerId player_id, const KnownLogin& observed);
  void RecordHolderChange(PlayerId player_id, const Login& login, TimePoint stamp);
  void ReceiveAnnouncements(NodeId sender, ByteView message);
  void SendAnnouncements(NodeId peer, const std::vector<Announcement>& announcements);

  const MixerClock& clock_;
  const MixerView& view_;
  PeerNetwork& network_;
  EventOutbox& events_;
  AttachmentRegistry& attachments_;
  MixerCounters& counters_;
  absl::flat_hash_map<PlayerId, KnownLogin> recent_logins_;
  absl::flat_hash_map<PlayerId, KnownLogin> older_logins_;
  TimePoint rotation_time_ = kDistantPast;
  TimePoint refresh_time_ = kDistantPast;
  uint64_t refresh_group_ = 0;
  std::vector<Announcement> unsent_;
  std::vector<Announcement> unsent_to_site_;
  std::vector<PendingJoin> unsent_joins_;
  EvictionTracker tracker_;
  TimePoint send_time_ = kDistantFuture;
};

}  // namespace localemix
