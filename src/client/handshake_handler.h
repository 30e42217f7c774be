#pragma once

#include "client/client_reporter.h"
#include "client/connection_status.h"
#include "client/failover/join_backoff.h"
#include "client/failover/lease_coordinator.h"
#include "client/failover/refusal_arbiter.h"
#include "client/link/reply_filter.h"
#include "client/playout/mix_receiver.h"

namespace localemix {

// Applies the mixers' answers to probes and attach requests: admissions, referrals and refusals.
class HandshakeHandler {
 public:
  HandshakeHandler(ClientSession& session, SiteProber& prober, LinkPool& links,
                   LeaseCoordinator& coordinator, MixReceiver& receiver,
                   const ClientReporter& reporter, ConnectionStatus& status)
      : session_(session),
        prober_(prober),
        links_(links),
        coordinator_(coordinator),
        receiver_(receiver),
        reporter_(reporter),
        status_(status) {}

  // These two may close any link.
  void ReceiveHelloReply(TimePoint now, TimePoint arrival, const Address& source,
                         ConnectionId connection_id, ByteView datagram);
  void ReceiveDismissal(TimePoint now, MixerLink& link, const Dismissal& dismissal);
  // An emission proves the client's credentials.
  void RecordEmission();

  // True once a later login has replaced this client.
  bool IsEvicted() const { return is_evicted_; }
  const RefusalArbiter& GetArbiter() const { return arbiter_; }
  // While a refused join waits, RetryJoin replaces every other packet.
  bool IsBackingOff(TimePoint now) const { return backoff_.IsActive(now); }
  // These two return when to call them again.
  TimePoint RetryJoin(TimePoint now);
  // Reports `overloaded` if full mixers still refer the join to each other when it is due.
  TimePoint ReportSlowReferrals(TimePoint now);

 private:
  bool OverrideEarlierStart(const std::optional<WinningStart>& winner);
  void HandleRefusedJoin(const Address& source, HelloReply reply);
  bool HasAttachedLink() const;
  void ReportRefusedJoin();
  void HandleRefusal(MixerLink& link, DisconnectReason reason, Duration retry_after);
  void ArbitrateReply(const Address& source, const HelloReply& reply, bool is_attach_reply);
  void ArbitrateRefusal(DisconnectReason reason, Epoch epoch);

  ClientSession& session_;
  SiteProber& prober_;
  LinkPool& links_;
  LeaseCoordinator& coordinator_;
  MixReceiver& receiver_;
  const ClientReporter& reporter_;
  ConnectionStatus& status_;
  ReplyFilter reply_filter_;
  JoinBackoff backoff_;
  RefusalArbiter arbiter_;
  TimePoint now_{};  // Of the current call.
  bool is_evicted_ = false;
  bool has_full_mixer_ = false;  // One has refused the join.
};

}  // namespace localemix
