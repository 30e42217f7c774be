#pragma once

#include <optional>

#include "base/rate_limiter.h"
#include "client/client_timing.h"
#include "client/link/link_pool.h"

namespace localemix {

struct StandbyRequest {
  const MixerLink* holder = nullptr;
  std::optional<MixerEndpoint> planned_mixer;
  NodeId evacuated_mixer = kNoNode;  // Isolated or draining, so the last choice.
  bool needs_grant = false;          // No mixer is emitting, and one could be.
  bool is_joining = false;
};

// Chooses the standby: the mixer that gets the lease next, in a join, a failover or an evacuation.
//
// Normally that is the one in the holder's plan, and no other link is opened. When failures
// repeat or mixers are isolated, it attaches to several candidates at once and ranks them.
class StandbySelector {
 public:
  StandbySelector(TimePoint now, ClientSession& session, LinkPool& links, SiteProber& prober)
      : session_(session), links_(links), prober_(prober), start_time_(now) {}

  // Opens the links that `request` calls for. The result may be null or not yet attached.
  MixerLink* SelectStandby(TimePoint now, const StandbyRequest& request);
  MixerLink* FindStandby() const { return links_.FindLink(standby_); }
  void SetStandby(ConnectionId connection_id) { standby_ = connection_id; }

  void RecordRepeatedFailure(TimePoint now);
  bool IsFailingRepeatedly(TimePoint now) const {
    return now < repeated_failure_end_ && !session_.IsThrottled(now);
  }
  bool IsPolling(TimePoint now) const { return now < polling_end_ && !session_.IsThrottled(now); }
  // A grant to a mixer that has failed costs a lease, so no packet from `link` may be overdue.
  bool CanTakeOver(TimePoint now, const MixerLink* link) const;

 private:
  // A distant client saves a round trip by attaching to some of its token's addresses before any
  // probe has been answered.
  void OpenBootstrapLinks(TimePoint now);
  // Whether the route has become much slower than the probes of its site were.
  bool HasSlowed(const MixerLink& link) const;
  // The planned mixer or its substitute, or else the current standby, if it is responsive.
  MixerLink* FindDefaultLink(TimePoint now, const StandbyRequest& request);
  // The plan follows a rise in delay only after seconds. Returns a link to the nearest mixer of a
  // third site if the round trip of `planned` has reached its GetRoundTripLimit, or else null.
  MixerLink* OpenSubstituteLink(TimePoint now, const StandbyRequest& request,
                                const MixerLink& planned);
  // Keeps links to the `count` nearest mixers that are not isolated. Returns the nearest link.
  MixerLink* OpenCandidateLinks(TimePoint now, const StandbyRequest& request, size_t count);
  // Prefers a site other than those of the holder and of `opened`.
  MixerLink* OpenNearestLink(TimePoint now, const StandbyRequest& request,
                             std::span<MixerLink* const> opened);
  // Ranks all usable links but the holder's. Returns null if there is none.
  MixerLink* FindBestLink(TimePoint now, const StandbyRequest& request) const;
  // Calls ExtendThrottling if the budget is exhausted.
  bool AcquirePollingBudget(TimePoint now);
  // Does nothing while no mixer answers, because that is an outage and no overload.
  void ExtendThrottling(TimePoint now);

  ClientSession& session_;
  LinkPool& links_;
  SiteProber& prober_;
  TimePoint start_time_;
  bool has_checked_distance_ = false;
  ConnectionId standby_{};
  TimePoint repeated_failure_end_ = kDistantPast;
  // Overload causes repeated failures too, and unlimited polling would sustain it.
  RateLimiter polling_limiter_{5 * kClientTiming.retry_interval, 10};
  TimePoint polling_end_ = kDistantPast;
};

}  // namespace localemix
