#pragma once

#include "routing/member_directory.h"
#include "routing/subscription_exchange.h"

namespace localemix {

// Turns losses on links into RouterOutput::ReportInterruption at each mixer that may lack frames.
// Losses are intervals of send times on the local clock.
class InterruptionReporter {
 public:
  InterruptionReporter(const MemberDirectory& directory, const SubscriptionExchange& exchange,
                       PeerNetwork& network, RouterOutput& output)
      : directory_(directory), exchange_(exchange), network_(network), output_(output) {}

  // Also tells the mixers of this site for which this one may have been the gateway.
  void ReportLinkLoss(NodeId source, TimePoint start, TimePoint end);
  void ReceiveLoss(NodeId sender, const SourceLoss& loss);
  // `source` lacked a subscription of this mixer from `start`, and it is sent at `end`.
  void ReportLateSubscriptions(NodeId source, TimePoint start, TimePoint end,
                               const PlayerSet* players = nullptr);
  // After a long outage, tells `subscriber` that this mixer's copy of its subscriptions is stale.
  // A mixer that was paused has seen no outage, and its speakers have failed over.
  void ReportOutageToPeer(NodeId subscriber, TimePoint start, TimePoint end);
  // Reports continuously while this mixer is isolated.
  void Poll(TimePoint now);

 private:
  void SendLoss(NodeId peer, const SourceLoss& loss);
  void ReportSendInterval(TimePoint start, TimePoint end, const PlayerSet* players = nullptr);

  const MemberDirectory& directory_;
  const SubscriptionExchange& exchange_;
  PeerNetwork& network_;
  RouterOutput& output_;
  absl::flat_hash_map<NodeId, TimePoint> recovery_times_;
  TimePoint poll_time_ = kDistantFuture;
  TimePoint resume_time_ = kDistantPast;
  TimePoint next_isolation_report_ = kDistantPast;
};

}  // namespace localemix
