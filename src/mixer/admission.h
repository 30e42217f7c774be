#pragma once

#include "mixer/kick_tracker.h"
#include "mixer/lease_manager.h"
#include "mixer/login_registry.h"

namespace localemix {

// Decides who may be attached: answers probes and requests, applies sanctions and evictions, and
// renews the credentials of connected players.
class Admission {
 public:
  Admission(MixerContext& context, LeaseManager& leases);

  void ReceiveHello(TimePoint arrival, const Address& source, ByteView datagram);
  // Replies wait for the next Poll, which knows the time at which they leave.
  void SendReplies();
  // Announces the login, the first time that its attachment asks to be mixed.
  void AdmitListener(Attachment& attachment);
  // Applies the map's sanctions to every attachment.
  void ApplySanctions();
  // Asks the client to close the attachment. A final reason also silences it at once.
  void DismissAttachment(Attachment& attachment, DisconnectReason reason);
  // Re-signs the player's state and ticket, if that is due.
  void RenewCredentials(Attachment& attachment);

  LoginRegistry& GetLogins() { return logins_; }

 private:
  struct PendingReply {
    Address address;
    Key session_key;
    ConnectionId connection_id;
    HelloReply reply;
  };

  void AttachClient(const Address& source, const OpenedHello& opened, const PlayerState& state,
                    HelloReply& reply);
  // Starts the eviction of older logins. Each of a join's candidates does, so that any can emit
  // without a further delay.
  void AdmitJoin(Attachment& attachment, bool is_announced);
  // While this mixer is busy: the other mixer of its site that has the voices near the player.
  std::optional<Address> FindReferral(const PlayerState& state) const;
  // A mixer that accepts joins, in the nearest site that has one.
  std::optional<Address> FindMixerWithRoom(PlayerId player_id) const;
  DisconnectReason CheckSanction(const Identity& identity) const;
  DisconnectReason CheckRequest(const OpenedHello& opened) const;

  MixerContext& context_;
  LeaseManager& leases_;
  LoginRegistry logins_;
  KickTracker kicks_{context_.GetMap(), context_.network};
  std::vector<PendingReply> pending_replies_;
};

}  // namespace localemix
