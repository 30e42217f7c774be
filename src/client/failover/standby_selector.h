#pragma once

#include <optional>

#include "client/client_timing.h"
#include "client/link/link_pool.h"

namespace localemix {

struct StandbyRequest {
  const MixerLink* holder = nullptr;
  std::optional<MixerEndpoint> planned_mixer;
  NodeId evacuated_mixer = kNoNode;  // Isolated or draining, so the last choice.
  bool needs_grant = false;          // No mixer is emitting, and one could be.
  bool is_joining = false;
  // While the holder is silent: a new link needs the answer to a probe that left after this time.
  TimePoint evidence_time = kDistantPast;
};

// Chooses the standby: the mixer that gets the lease next, in a join, a failover or an evacuation.
//
// Normally that is the one in the holder's plan, and no other link is opened. When failures
// repeat or mixers are isolated, it searches: it probes the known mixers, attaches to two
// candidates and ranks them.
class StandbySelector {
 public:
  StandbySelector(TimePoint now, ClientSession& session, LinkPool& links, SiteProber& prober)
      : session_(session), links_(links), prober_(prober), start_time_(now) {}

  // Opens the links that `request` calls for. The result may be null or not yet attached.
  MixerLink* SelectStandby(TimePoint now, const StandbyRequest& request);
  MixerLink* FindStandby() const { return links_.FindLink(standby_); }
  void SetStandby(ConnectionId connection_id) { standby_ = connection_id; }

  // Starts or extends a search, unless earlier ones have used up the budget.
  void StartSearch(TimePoint now);
  void EndSearch() { search_end_ = kDistantPast; }
  bool IsSearching(TimePoint now) const { return now < search_end_; }
  // Whether the budget has room for packets that only speed up a join or a search.
  bool CanPoll(TimePoint now) const {
    return IsSearching(now) || session_.scheduler.HasSearchBudget(now);
  }
  // A grant to a mixer that has failed costs a lease, so no packet from `link` may be overdue.
  bool CanTakeOver(TimePoint now, const MixerLink* link) const;

 private:
  // A distant client saves a round trip by attaching to two of its token's addresses before any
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
  // Keeps links to the two best mixers by their probes. Returns the first.
  MixerLink* OpenCandidateLinks(TimePoint now, const StandbyRequest& request);
  // Prefers a site other than those of the holder and of `opened`.
  MixerLink* OpenNearestLink(TimePoint now, const StandbyRequest& request,
                             std::span<MixerLink* const> opened);
  // Ranks all usable links but the holder's. Returns null if there is none.
  MixerLink* FindBestLink(TimePoint now, const StandbyRequest& request) const;

  ClientSession& session_;
  LinkPool& links_;
  SiteProber& prober_;
  TimePoint start_time_;
  bool has_checked_distance_ = false;
  ConnectionId standby_{};
  // Since then, the holder has been isolated without a suitable standby.
  TimePoint cut_off_time_ = kDistantFuture;
  TimePoint search_end_ = kDistantPast;
};

}  // namespace localemix
