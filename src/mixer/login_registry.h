#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <vector>

#include "mixer/mixer_context.h"

namespace localemix {

// Makes a player's newest login evict its older ones on every mixer.
//
// A mixer announces each login that it admits, and a mixer that knows a newer one answers with
// that. So no table of all players is needed: a mixer remembers a login for a minute or two, and
// for as long as it is attached, and repeats its own to a peer that restarts or reconnects.
class LoginRegistry {
 public:
  using EvictionHandler = std::function<void(Attachment&)>;

  LoginRegistry(MixerContext& context, EvictionHandler eviction_handler);

  bool IsSuperseded(PlayerId player_id, const Login& login) const {
    return login < FindNewestLogin(player_id);
  }
  // A starting client probes mixers of each site, and each passes an unknown login on to the
  // rest of its site. So an older login ends one trip after the start, long before the new one
  // emits.
  void ObserveHello(PlayerId player_id, const Login& login);
  void AnnounceLogin(const Attachment& attachment);
  // The time in which an announcement reaches every mixer despite one lost packet. If another mixer
  // has announced the login too (`is_announced`), that needs no retransmission.
  Duration ComputeEvictionDelay(bool is_announced) const;
  void SendAllLogins(NodeId peer);
  TimePoint Poll();

 private:
  struct Announcement {
    PlayerId player_id{};
    Login login;
    LOCALEMIX_FIELDS(player_id, login)
  };

  void EvictOlderLogins(PlayerId player_id, const Login& login);
  Login FindNewestLogin(PlayerId player_id) const;
  // Returns whether `login` is newer than all that were known.
  bool ObserveLogin(PlayerId player_id, const Login& login);
  void ReceiveAnnouncements(NodeId sender, ByteView message);
  void SendAnnouncements(NodeId peer, const std::vector<Announcement>& announcements);

  MixerContext& context_;
  EvictionHandler eviction_handler_;
  absl::flat_hash_map<PlayerId, Login> recent_logins_;
  absl::flat_hash_map<PlayerId, Login> older_logins_;
  TimePoint rotation_time_ = kDistantPast;
  std::vector<Announcement> unsent_;
  std::vector<Announcement> unsent_to_site_;
  TimePoint send_time_ = kDistantFuture;
};

}  // namespace localemix
