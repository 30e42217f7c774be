#include "routing/router.h"

#include "routing/frame_forwarder.h"
#include "routing/interruption_reporter.h"

namespace localemix {

class Router::Impl : public PeerObserver {
 public:
  Impl(NodeId node_id, PeerNetwork& network, RouterOutput& output)
      : network_(network),
        directory_(node_id),
        exchange_(node_id, network, subscribers_, counters_),
        forwarder_(directory_, unreachable_mixers_, network, output, counters_),
        reporter_(directory_, exchange_, network, output) {
    network.SetObserver(this);
    network.SetHandler(PeerChannel::kVoice, [this](TimePoint, NodeId, ByteView message) {
      forwarder_.ReceiveMessage(network_.GetCurrentPacket(), message);
    });
    network.SetHandler(PeerChannel::kSubscription, std::bind_front(&Impl::ReceiveRecords, this));
  }

  ~Impl() override {
    network_.SetObserver(nullptr);
    network_.SetHandler(PeerChannel::kVoice, nullptr);
    network_.SetHandler(PeerChannel::kSubscription, nullptr);
  }

  void HandleSessionStart(NodeId peer) override {
    connected_peers_.insert(peer);
    if (directory_.IsMixer(peer)) exchange_.AddPeer(peer);
  }

  void HandleSessionEnd(NodeId peer) override {
    connected_peers_.erase(peer);
    exchange_.RemovePeer(peer);
  }

  void HandleStatusChange(NodeId peer, PeerStatus status) override {
    if (status == PeerStatus::kReachable || status == PeerStatus::kConnecting) {
      unreachable_mixers_.erase(peer);
    } else if (directory_.IsMixer(peer)) {
      unreachable_mixers_.insert(peer);
    }
    if (status == PeerStatus::kFailed) skipped_players_.erase(peer);
  }

  void HandleRecovery(NodeId peer, TimePoint start, TimePoint end) override {
    if (const auto skipped = skipped_players_.extract(peer))
      reporter_.ReportLateSubscriptions(peer, start, end, &skipped.mapped());
    reporter_.ReportOutageToPeer(peer, start, end);
  }

  void HandleVoiceLoss(NodeId peer, TimePoint start, TimePoint end) override {
    reporter_.ReportLinkLoss(peer, start, end);
  }

 private:
  friend class Router;

  void ReceiveRecords(TimePoint arrival, NodeId peer, ByteView message) {
    // The sender may be a mixer that the local map does not list yet.
    exchange_.AddPeer(peer);
    Reader reader(message);
    for (SubscriptionRecord record; !reader.GetRemainder().empty();) {
      if (!reader.Read(record)) {
        ++counters_.malformed_messages;
        return;
      }
      std::visit([&](const auto& alternative) { ReceiveRecord(arrival, peer, alternative); },
                 record);
    }
  }

  void ReceiveRecord(TimePoint arrival, NodeId peer, const SnapshotEnd& /*record*/) {
    reporter_.ReportLateSubscriptions(peer, arrival, arrival);
  }

  void ReceiveRecord(TimePoint /*arrival*/, NodeId peer, const SourceLoss& record) {
    reporter_.ReceiveLoss(peer, record);
  }

  template <typename TileRecord>
  void ReceiveRecord(TimePoint /*arrival*/, NodeId peer, const TileRecord& record) {
    exchange_.ReceiveRecord(peer, record);
  }

  bool CheckAcknowledgements(PlayerIndex player, const CellBox& cells, uint64_t message_count) {
    bool is_acknowledged = true;
    VisitTiles(cells, [&](const TileKey& tile) {
      for (const NodeId peer : subscribers_.GetPresentPeers(tile)) {
        if (network_.IsAcknowledged(peer, PeerChannel::kSubscription, message_count)) continue;
        const PeerStatus status = network_.GetStatus(peer);
        if (status == PeerStatus::kReachable) is_acknowledged = false;
        if (status == PeerStatus::kSuspected) skipped_players_[peer].insert(player);
      }
    });
    return is_acknowledged;
  }

  PeerNetwork& network_;
  RouterCounters counters_;
  MemberDirectory directory_;
  NodeSet connected_peers_;  // Those with a session.
  NodeSet unreachable_mixers_;
  // By suspected peer: the players for which IsSubscribed did not wait for it.
  absl::flat_hash_map<NodeId, PlayerSet> skipped_players_;
  InterestTable interests_;
  SubscriberTable subscribers_;
  SubscriptionExchange exchange_;
  FrameForwarder forwarder_;
  InterruptionReporter reporter_;
  // For each new subscription not yet seen acknowledged: the reliable message count once it had
  // been sent, or nullopt before that.
  absl::flat_hash_map<PlayerIndex, std::optional<uint64_t>> pending_subscriptions_;
  std::vector<PlayerIndex> unsent_subscriptions_;
  std::vector<NodeId> destinations_;  // Reused storage.
};

Router::Router(NodeId node_id, PeerNetwork& network, RouterOutput& output)
    : impl_(std::make_unique<Impl>(node_id, network, output)) {}

Router::~Router() = default;

void Router::SetMembers(std::span<const Member> members) {
  impl_->directory_.SetMembers(members);
  impl_->unreachable_mixers_.clear();
  for (const Member& member : impl_->directory_.GetMembers()) {
    if (member.role != MemberRole::kMixer || member.id == impl_->directory_.GetLocalId()) continue;
    if (impl_->connected_peers_.contains(member.id)) impl_->exchange_.AddPeer(member.id);
    impl_->HandleStatusChange(member.id, impl_->network_.GetStatus(member.id));
  }
}

void Router::SetHearingRange(float range) { impl_->interests_.SetHearingRange(range); }

void Router::SetRelayEnabled(bool is_enabled) { impl_->network_.SetRelayEnabled(is_enabled); }

void Router::UpdatePlayer(TimePoint /*now*/, PlayerIndex player, const VerifiedPose& pose,
                          Interest interest, NodeId lease_holder) {
  if (!impl_->interests_.UpdatePlayer(player, pose, interest, lease_holder)) return;
  impl_->pending_subscriptions_[player] = std::nullopt;
  impl_->unsent_subscriptions_.push_back(player);
}

void Router::RemovePlayer(PlayerIndex player) { impl_->interests_.RemovePlayer(player); }

bool Router::IsSubscribed(PlayerIndex player) const {
  const CellBox* cells = impl_->interests_.FindActiveCells(player);
  if (cells == nullptr) return false;
  const auto pending = impl_->pending_subscriptions_.find(player);
  if (pending == impl_->pending_subscriptions_.end()) return true;
  if (!pending->second || !impl_->CheckAcknowledgements(player, *cells, *pending->second))
    return false;
  impl_->pending_subscriptions_.erase(pending);
  return true;
}

SiteMask Router::GetSubscribedSites(const VerifiedPose& pose) const {
  impl_->subscribers_.FindDestinations(
      kDistantFuture, LocateCell(pose.instance, pose.pose.position), {}, impl_->destinations_);
  SiteMask sites = 0;
  for (const NodeId mixer : impl_->destinations_) {
    if (const Member* member = impl_->directory_.FindMember(mixer))
      sites |= ToSiteMask(member->site);
  }
  return sites;
}

void Router::PublishFrame(TimePoint arrival, const VoiceFrame& frame, SiteMask destinations) {
  // A local listener's new subscription applies at once.
  if (!impl_->unsent_subscriptions_.empty()) {
    impl_->interests_.FlushUrgentChanges(arrival, impl_->exchange_);
  }
  impl_->subscribers_.FindDestinations(arrival,
                                       LocateCell(frame.pose.instance, frame.pose.pose.position),
                                       impl_->unreachable_mixers_, impl_->destinations_);
  impl_->forwarder_.ForwardFrame(arrival, frame, impl_->destinations_, destinations);
}

TimePoint Router::Poll(TimePoint now) {
  impl_->interests_.FlushChanges(now, impl_->exchange_);
  impl_->exchange_.SendRecords();
  for (const PlayerIndex player : impl_->unsent_subscriptions_) {
    impl_->pending_subscriptions_[player] = impl_->network_.GetReliableMessageCount();
  }
  impl_->unsent_subscriptions_.clear();
  impl_->reporter_.Poll(now);
  return impl_->interests_.GetNextBatch();
}

const RouterCounters& Router::GetCounters() const { return impl_->counters_; }

}  // namespace localemix
