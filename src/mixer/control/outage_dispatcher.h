#pragma once

#include <deque>
#include <map>
#include <variant>

#include "completeness/location_history.h"
#include "completeness/outage_index.h"
#include "mixer/control/attachment_registry.h"
#include "protocol/interval_set.h"

namespace localemix {

// Revokes the time that was certified without evidence about some speaker: its client had no mixer,
// or this mixer had no link to the speaker's. See "Outages" in docs/routing.md.
class OutageDispatcher {
 public:
  OutageDispatcher(NodeId node_id, const MixerClock& clock, const MixerView& view,
                   PeerNetwork& network, const Router& router, AttachmentRegistry& attachments);

  // Call after `record` has been updated.
  void UpdatePlayer(const AttachmentRecord& record);
  void RemovePlayer(const AttachmentRecord& record);
  // For an outage of one of this mixer's clients.
  void PublishOutage(const Outage& outage);
  void ObserveWatermark(const Watermark& watermark);
  // Call before PeerNetwork::Poll, at least once in each kWatermarkInterval.
  void Poll();

 private:
  // The messages of PeerChannel::kOutage. Times are on the sender's clock.

  // Asks where the receiver's players were while the sender did not wait for its watermarks.
  struct Query {
    uint32_t number = 0;
    TimeInterval absence;  // Until the link worked again.
    TimePoint end{};       // When the sender had learned the receiver's tiles.
    LOCALEMIX_FIELDS(number, absence, end)
  };
  struct OutageList {
    std::vector<Outage> outages;
    std::optional<uint32_t> query_number;  // If it is an answer.
    LOCALEMIX_FIELDS(outages, query_number)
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
  using Message = std::variant<Query, OutageList, RevocationList>;

  struct Absence {
    TimePoint start{};
    std::optional<TimePoint> recovery_time;
    std::optional<uint32_t> query_number;  // Once it has been sent.
  };
  struct Peer {
    uint32_t session_tag = 0;
    TimePoint evidence_end = kDistantPast;  // Where an absence would start.
    TimePoint watermark_arrival = kDistantPast;
    TimePoint settled_time = kDistantPast;
    std::optional<Absence> absence;  // Until the peer has answered the query about it.
  };
  struct PendingRevocation {
    IntervalSet captures;
    TimePoint expiry_time{};
  };

  void CheckPeer(NodeId peer_id, bool shares_tile);
  void ReceiveMessage(NodeId sender, const Query& query);
  void ReceiveMessage(NodeId sender, const OutageList& list);
  void ReceiveMessage(NodeId sender, const RevocationList& list);
  // Converts times of the message that is being received.
  TimeInterval ToLocalInterval(TimeInterval remote) const;
  void BroadcastMessage(const Message& message);
  void MatchOutages();
  void AddRevocation(const PlayerRevocation& revocation);
  void DeliverRevocations();

  NodeId node_id_;
  const MixerClock& clock_;
  const MixerView& view_;
  PeerNetwork& network_;
  const Router& router_;
  AttachmentRegistry& attachments_;
  LocationHistory history_;
  OutageIndex unmatched_outages_;
  std::vector<Outage> unsent_outages_;
  std::deque<std::pair<TimePoint, Outage>> published_outages_;  // By the time of the broadcast.
  std::map<NodeId, Peer> peers_;
  std::map<PlayerId, PendingRevocation> revocations_;
  uint32_t query_count_ = 0;
  TimePoint start_time_ = kDistantFuture;  // This mixer has certified no earlier time.
  TimePoint poll_time_ = kDistantPast;
};

}  // namespace localemix
