#include "routing/interruption_reporter.h"

#include "base/serialization.h"

namespace localemix {
namespace {

// From a frame's capture until a source or gateway sends it.
constexpr Duration kMaxFrameAge = 400ms;
constexpr Duration kMaxClockError = 50ms;
constexpr Duration kMaxOneWayDelay = 300ms;
// The margins of subscriptions cover an outage of this length.
constexpr Duration kMaxHarmlessOutage = 350ms;
// Between the lengths that the two ends of a link measure for one outage.
constexpr Duration kMaxOutageDisagreement = 100ms;
// After this much of an outage, the source has picked another gateway.
constexpr Duration kMaxGatewayLoss = 1s;
constexpr Duration kMinPauseDuration = 600ms;
// Longer than the interval between two polls of the router, so that the reports join up.
constexpr Duration kIsolationReportLead = 500ms;
constexpr Duration kIsolationReportInterval = 200ms;

}  // namespace

void InterruptionReporter::ReportLinkLoss(NodeId source, TimePoint start, TimePoint end) {
  if (exchange_.SharesTile(source)) ReportSendInterval(start, end);
  const Member* local = directory_.FindLocalMember();
  if (local == nullptr || !directory_.IsMixer(source) || directory_.IsInLocalSite(source)) return;
  // The site has seen a long pause of this mixer as a failure, and has reported that already.
  if (start <= resume_time_) return;
  const SourceLoss loss{source, start, std::min(end, start + kMaxGatewayLoss)};
  for (const NodeId peer : directory_.GetMixers(local->site)) SendLoss(peer, loss);
}

void InterruptionReporter::ReceiveLoss(NodeId sender, const SourceLoss& loss) {
  const std::optional<TimePoint> start = network_.ToLocalTime(sender, loss.start);
  if (!start || !exchange_.SharesTile(loss.source)) return;
  TimePoint end = *start + (loss.end - loss.start);
  // This mixer has resent its subscriptions when it saw the same outage end.
  const auto recovery = recovery_times_.find(sender);
  if (loss.source == sender && recovery != recovery_times_.end() && recovery->second >= *start) {
    end = std::min(end, recovery->second + kMaxOneWayDelay);
  }
  ReportSendInterval(*start, end);
}

void InterruptionReporter::ReportLateSubscriptions(NodeId source, TimePoint start, TimePoint end,
                                                   const PlayerSet* players) {
  // A source that kept running reports the end of a long outage itself, in ReportOutageToPeer.
  if (end - start > kMaxHarmlessOutage + kMaxOutageDisagreement) end = start;
  if (exchange_.SharesTile(source)) ReportSendInterval(start, end + kMaxOneWayDelay, players);
}

void InterruptionReporter::ReportOutageToPeer(NodeId subscriber, TimePoint start, TimePoint end) {
  recovery_times_[subscriber] = end;
  if (end - start <= kMaxHarmlessOutage || !directory_.IsMixer(subscriber)) return;
  SendLoss(subscriber, {directory_.GetLocalId(), end - kMaxOneWayDelay, end + 2 * kMaxOneWayDelay});
}

void InterruptionReporter::Poll(TimePoint now) {
  if (now - std::exchange(poll_time_, now) > kMinPauseDuration) resume_time_ = now;
  if (now < next_isolation_report_ || !network_.IsIsolated()) return;
  next_isolation_report_ = now + kIsolationReportInterval;
  ReportSendInterval(now - kMaxOneWayDelay, now + kIsolationReportLead);
}

void InterruptionReporter::SendLoss(NodeId peer, const SourceLoss& loss) {
  network_.SendReliableMessage(peer, PeerChannel::kSubscription,
                               Serialize(SubscriptionRecord(loss)));
}

void InterruptionReporter::ReportSendInterval(TimePoint start, TimePoint end,
                                              const PlayerSet* players) {
  output_.ReportInterruption(start - kMaxFrameAge, end + kMaxClockError, players);
}

}  // namespace localemix
