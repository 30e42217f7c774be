#pragma once

#include "checker/host_stalls.h"
#include "checker/injected_network.h"
#include "checker/player_history.h"
#include "checker/run_evidence.h"
#include "checker/trajectory_grid.h"

namespace localemix {

// One player's ground truth and evidence.
struct PlayerFacts {
  const TracePlayer* trace = nullptr;
  RouteEnd route_end;
  bool is_checked = false;
  std::vector<Duration> join_times;
  // For each join: from then, or from its admission if it was refused, until the leave or the end
  // of the run. The session of a join that is never admitted has no length.
  std::vector<Interval> sessions;
  std::vector<Interval> refused_times;  // For each refused join: from its first refusal on.
  std::vector<Duration> teleport_times;
  std::vector<Duration> holder_fault_times;  // Of the faults that made this player fail over.
  PlayerHistory history;

  PlayerId GetId() const { return trace->id; }
  Duration GetOnlineTime() const;
  // The session of the last join at or before `time`, or null. It may have ended by then.
  const Interval* FindLatestSession(Duration time) const;
  // Whether a fault on the lease holder excuses an absent frame captured at `capture_time`.
  bool IsInFailoverGap(Duration capture_time) const;
};

// The ground truth joined with every shard's evidence. Immutable, so threads share it.
class RunFacts {
 public:
  // `setup` and `evidence` outlive this object. Each history is of a player of the trace.
  RunFacts(const RunSetup& setup, const RunEvidence& evidence,
           std::vector<PlayerHistory> histories);

  const RunSetup& GetSetup() const { return setup_; }
  const RunEvidence& GetEvidence() const { return evidence_; }
  double GetHearingRange() const { return setup_.world.hearing_range; }
  double GetVoiceRange(const PlayerFacts& speaker, Duration capture_time) const;
  // In the order of the trace's players.
  const std::vector<PlayerFacts>& GetPlayers() const { return players_; }
  const PlayerFacts* FindPlayer(PlayerId id) const;
  const PlayerFacts& GetPlayer(PlayerId id) const;

  const std::vector<FaultSpan>& GetFaults() const { return faults_; }
  // Whether `span` is an unplanned fault of a mixer or a link. No frame passes a controller or
  // etcd.
  bool AffectsVoice(const FaultSpan& span) const {
    const NodeId node_id = span.fault.node_id;
    return span.IsUnplanned() && (node_id == kNoNode || setup_.mixer_sites.contains(node_id));
  }
  bool HasFaultDuring(Interval interval) const;
  const InjectedNetwork& GetNetwork(Duration time) const;
  // When the player can reach no running mixer.
  IntervalList FindOutageTimes(const PlayerFacts& player) const;
  std::span<const ServerDrop> FindServerDrops(Interval interval) const;
  const HostStallIndex& GetHostStalls() const { return host_stalls_; }
  // Whether the mixer's CPU was saturated during `interval` or in the 2 s before:
  // refusals relieve the overload that justifies them.
  bool IsOverloaded(NodeId mixer_id, Interval interval) const;

  Duration GetBestRoute(const PlayerFacts& speaker, const PlayerFacts& listener,
                        Duration time) const {
    return GetNetwork(time).GetBestRoute(speaker.route_end, listener.route_end);
  }
  // `path` is a ManifestEntry::path, or 0 for a channel's frame, which has the holders' route.
  Duration GetRouteTaken(const PlayerFacts& speaker, const PlayerFacts& listener, uint32_t path,
                         Duration time) const;
  std::optional<SiteId> FindHolderSite(const PlayerFacts& player, Duration time) const;
  // The one-way delay between the player and its lease holder, or zero if it has had none.
  Duration GetHolderDelay(const PlayerFacts& player, Duration time) const;
  // The direct route through the two players' lease holders, or InjectedNetwork::kNoRoute.
  Duration GetHolderRoute(const PlayerFacts& speaker, const PlayerFacts& listener,
                          Duration time) const;

  // Whether a mute, a block or a mask may remove a frame of `capture_times` from the listener's
  // mix.
  bool MayBeMuted(const PlayerFacts& speaker, const PlayerFacts& listener,
                  Interval capture_times) const;

  // Returns, ordered by ID, a superset of the players whom `listener` may hear, who are in range
  // during `interval`, and who talk then or in the second before.
  std::vector<const PlayerFacts*> FindSpeakers(const PlayerFacts& listener,
                                               Interval interval) const;
  // The same within `radius`, and with the players whom `listener` may not hear.
  std::vector<const PlayerFacts*> FindNearbySpeakers(const PlayerFacts& listener, Interval interval,
                                                     double radius) const;

  // The players who ever address the channel.
  std::span<const PlayerId> FindChannelSpeakers(uint64_t channel_id) const;

 private:
  void BuildNetworks();
  void IndexSpeaker(uint32_t player_index);
  void FindHolderFaults(PlayerFacts& player) const;
  bool CausesFailover(const FaultSpan& span, const PlayerFacts& player) const;
  size_t ToGridIndex(Duration time) const;

  const RunSetup& setup_;
  const RunEvidence& evidence_;
  std::vector<FaultSpan> faults_;
  std::vector<PlayerFacts> players_;
  std::vector<InjectedNetwork> networks_;
  std::vector<ServerDrop> server_drops_;  // Ordered by time.
  HostStallIndex host_stalls_{evidence_.hosts};
  std::vector<TrajectoryGrid> speaker_grids_;  // Indexed by second.
  std::map<uint64_t, std::vector<PlayerId>> channel_speakers_;
};

}  // namespace localemix
