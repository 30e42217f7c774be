#pragma once

#include "mixer/control/admission_limiter.h"
#include "mixer/control/home_lookups.h"
#include "mixer/control/join_referrer.h"
#include "mixer/control/kick_tracker.h"
#include "mixer/control/quality_recorder.h"

namespace localemix {

// Decides who may be attached: answers probes and requests, and applies sanctions.
class Admission {
 public:
  struct Dependencies {
    const Cipher& cipher;
    const MixerClock& clock;
    const MixerView& view;
    const ReservationLedger& ledger;
    PeerNetwork& network;
    const MapFollower& follower;
    AttachmentRegistry& attachments;
    LoginRegistry& logins;
    HomeLookups& lookups;
    RecordStore& token_store;
    MixerCounters& counters;
    QualityRecorder& quality;
  };

  Admission(const Dependencies& dependencies, uint64_t seed);

  void ReceiveHello(TimePoint arrival, const Address& source, ByteView datagram);
  // Replies wait until the control knows the time at which they leave.
  void SendReplies(DatagramSink& sink);
  // Call for every authentic ticket that arrives or is renewed.
  void ObserveTicket(const Identity& identity);
  void ObserveProbe(const LoginProbe& probe);
  // Call when a session with the mixer `peer` starts.
  void AddPeer(NodeId peer) { kicks_.SendPostdatedTokens(peer); }
  // Applies the map's sanctions to every attachment.
  void ApplySanctions();

 private:
  struct PendingReply {
    Address address;
    Key session_key;
    ConnectionId connection_id;
    HelloReply reply;
  };

  void AttachClient(const Address& source, const OpenedHello& opened, const PlayerState& state,
                    HelloReply& reply);
  // Returns whether it has made `reply` a referral to another mixer of this site.
  bool ReferToOwner(const AttachRequest& request, const PlayerState& state,
                    HelloReply& reply) const;
  DisconnectReason CheckSanction(const Identity& identity) const;
  DisconnectReason CheckIdentity(const Identity& identity) const;
  // Sets the refusal of `reply`, with its retry time, if the mixer is draining or has
  // too much load for `opened`.
  void CheckAvailability(const OpenedHello& opened, HelloReply& reply);

  const Cipher& cipher_;
  const MixerClock& clock_;
  const MixerView& view_;
  PeerNetwork& network_;
  const MapFollower& follower_;
  AttachmentRegistry& attachments_;
  LoginRegistry& logins_;
  HomeLookups& lookups_;
  MixerCounters& counters_;
  QualityRecorder& quality_;
  Random random_;
  KickTracker kicks_;
  AdmissionLimiter limiter_;
  JoinReferrer referrer_;
  std::vector<PendingReply> pending_replies_;
};

}  // namespace localemix
