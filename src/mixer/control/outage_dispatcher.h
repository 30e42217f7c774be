#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <map>
#include <variant>

#include "completeness/location_history.h"
#include "completeness/outage_index.h"
#include "mixer/control/attachment_registry.h"
#include "mixer/control/peer_absences.h"

namespace localemix {

// Revokes the time that was certified without evidence about some speaker: its client had no mixer,
// or this mixer had no link to the speaker's. See "Outages" in docs/routing.md.
class OutageDispatcher {
 public:
  OutageDispatcher(NodeId node_id, const MixerClock& clock, const MixerView& view,
                   PeerNetwork& network, const Router& router, AttachmentRegistry& attachments);

  // Call after `record` has been updated.
  void UpdatePlayer(const AttachmentRecord& record);
  void UpdateLocation(const LocationUpdate& update);
  void RemovePlayer(const AttachmentRecord& record);
  void PublishOutage(const ClientOutage& request);
  void PublishHolderLoss(const HolderLoss& loss);
  void ObserveWatermark(const Watermark& watermark) {
    absences_.ObserveWatermark(clock_.now, watermark);
  }
  // Call before PeerNetwork::Poll, at least once in each kWatermarkInterval.
  void Poll();

 private:
  // The messages of PeerChannel::kOutage. Times are on the sender's clock.

  struct TileVisit {
    TileKey tile;
    TimeInterval times;
    LOCALEMIX_FIELDS(tile, times)
  };
  // Asks where the receiver's players were while the sender did not wait for its watermarks.
  struct Query {
    uint32_t number = 0;
    TimeInterval absence;          // Until the link worked again.
    TimePoint end{};               // When the sender had learned the receiver's tiles.
    std::vector<TileVisit> tiles;  // Those that the sender's listeners had in reach.
    LOCALEMIX_FIELDS(number, absence, end, tiles)
  };
  struct OutageList {
    std::vector<Outage> outages;
    LOCALEMIX_FIELDS(outages)
  };
  struct AnswerEnd {  // Follows the lists that answer a query.
    uint32_t query_number = 0;
    TimePoint start_time{};                      // Of the sender's process.
    TimePoint absence_start{};                   // That of the query.
    std::vector<PeerAbsences::PeerLoss> losses;  // Since `absence_start`.
    std::optional<TimePoint> isolation_start;    // If the sender was isolated at `absence_start`.
    LOCALEMIX_FIELDS(query_number, start_time, absence_start, losses, isolation_start)
  };
  struct PlayerRevocation {
    PlayerId player_id{};
    TimeInterval captures;
    LOCALEMIX_FIELDS(player_id, captures)
  };
  struct RevocationList {  // For listeners who have left the sender.
    std::vector<PlayerRevocation> revocations;
    LOCALEMIX_FIELDS(revocations)
  };
  struct LossList {  // Those that only the sender's clients have seen.
    std::vector<PeerAbsences::PeerLoss> losses;
    LOCALEMIX_FIELDS(losses)
  };
  using Message = std::variant<Query, OutageList, RevocationList, AnswerEnd, LossList>;

  struct WitnessedRun {  // By an answer or a client's report, a peer may have run in `times`.
    TimeInterval times;
    TimePoint deadline{};  // For its own answer.
  };
  struct PendingRevocation {
    IntervalSet captures;
    TimePoint add_time{};  // Of the last interval.
  };
  struct Delivery {
    TimePoint time{};
    IntervalSet captures;
  };

  void UpdateMuteTimes();
  // Withholds the part of the path since the start of the speaker's current mute, if it has one.
  void WithholdMutedTime(Outage& outage);
  // The mutes of `players` may have ended at any time since `map_time_`.
  void PublishUnmutedTime(const absl::flat_hash_set<PlayerId>& players);
  void BroadcastOutage(Outage outage);
  void CheckPeer(NodeId peer_id, bool shares_tile);
  std::vector<TileVisit> ListTileVisits(NodeId source, TimeInterval times) const;
  std::vector<Outage> ListPlayerPaths(const Query& query) const;
  // The paths during `captures` of the players whose leases this mixer held.
  std::vector<Outage> ListPaths(
      NodeId source, TimeInterval captures,
      absl::FunctionRef<bool(PlayerId, const PlayerLocation&)> is_selected) const;
  void ReceiveMessage(NodeId sender, const Query& query);
  void ReceiveMessage(NodeId sender, const OutageList& list);
  void ReceiveMessage(NodeId sender, const RevocationList& list);
  void ReceiveMessage(NodeId sender, const AnswerEnd& answer);
  void ReceiveMessage(NodeId sender, const LossList& list);
  void AddHolderLoss(const HolderLoss& loss);
  void BroadcastHolderLosses();
  // Converts times of the message that is being received.
  TimeInterval ToLocalInterval(TimeInterval remote) const;
  void SendMessage(NodeId peer_id, const Message& message);
  void BroadcastMessage(const Message& message);
  void AddUnmatchedOutage(Outage outage);
  // Visits each location with the part of `times` for which this mixer is to revoke the missing
  // frames of `source`, which is as in Outage. Unless `outages` is null, skips those far from it.
  void VisitListeners(
      NodeId source, TimeInterval times,
      absl::FunctionRef<void(PlayerId, const PlayerLocation&, TimeInterval)> visitor,
      const OutageIndex* outages = nullptr) const;
  void MatchOutages();
  void RematchRecentOutages();
  void MatchWitnessedRuns();
  void RevokeMatches();
  void AddRevocation(const PlayerRevocation& revocation);
  void DeliverRevocations();

  NodeId node_id_;
  const MixerClock& clock_;
  const MixerView& view_;
  PeerNetwork& network_;
  const Router& router_;
  AttachmentRegistry& attachments_;
  LocationHistory history_;
  PeerAbsences absences_;
  std::map<NodeId, OutageIndex> unmatched_outages_;          // By source.
  std::deque<std::pair<TimePoint, Outage>> recent_outages_;  // By the time of arrival.
  std::vector<Outage> unsent_outages_;
  std::deque<std::pair<TimePoint, Outage>> published_outages_;  // By the time of the broadcast.
  std::deque<std::pair<TimePoint, PlayerRevocation>> forwarded_revocations_;  // Likewise.
  std::map<NodeId, TimePoint> holder_loss_times_;  // The latest that was published for each mixer.
  std::map<NodeId, TimePoint> unsent_loss_times_;
  std::map<NodeId, WitnessedRun> witnessed_runs_;
  std::map<PlayerId, IntervalSet> matches_;  // To revoke here, or else to forward.
  std::map<PlayerId, PendingRevocation> revocations_;
  std::vector<PlayerId> unchecked_players_;  // They may have both a revocation and a listener here.
  TimePoint sweep_time_ = kDistantPast;
  std::map<ConnectionId, Delivery> deliveries_;  // Their links may turn out to be dead.
  // Most have been delivered by another mixer, so they wait for a listener that reports an outage.
  std::map<PlayerId, PendingRevocation> old_revocations_;
  absl::flat_hash_map<PlayerId, TimePoint> mute_times_;  // When this mixer learned of each mute.
  ShardedMap<PlayerId, PlayerSanction> sanctions_;       // Those that `mute_times_` reflects.
  std::deque<std::pair<TimePoint, Outage>> withheld_outages_;  // By the time of arrival.
  TimePoint map_time_ = kDistantPast;  // When the map was last current, and the peers reachable.
  TimePoint expiry_check_time_ = kDistantPast;
  TimePoint poll_time_ = kDistantPast;
};

}  // namespace localemix
