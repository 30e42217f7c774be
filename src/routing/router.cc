#include "routing/router.h"

#include "routing/distant_standbys.h"
#include "routing/frame_forwarder.h"
#include "routing/subscription_exchange.h"
#include "routing/watermark_sender.h"

namespace localemix {
namespace {

// The slack in the delay that a CompletenessTracker allows for logging.
constexpr Duration kMaxLogLag = 2 * kFrameDuration;
// A talk spurt renews the presence in its tile after this many frames.
constexpr uint32_t kFramesPerRenewal = 32;
// Watermarks wait while a congested link has more bytes queued, so that its queue is bounded.
constexpr size_t kMaxUnsentSize = 16384;

}  // namespace

class Router::Impl : public PeerObserver {
 public:
  Impl(NodeId node_id, PeerNetwork& network, RouterOutput& output)
      : network_(network),
        output_(output),
        directory_(node_id),
        gateways_(node_id, network),
        exchange_(node_id, network, subscribers_, counters_),
        forwarder_(directory_, gateways_, network, output, block_sender_, block_receiver_,
                   counters_) {
    network.SetObserver(this);
    network.SetHandler(PeerChannel::kBlockList,
                       std::bind_front(&BlockListReceiver::ReceiveBlockList, &block_receiver_));
    network.SetHandler(PeerChannel::kVoice, [this](TimePoint, NodeId, ByteView message) {
      forwarder_.ReceiveMessage(network_.GetCurrentPacket(), message);
    });
    network.SetHandler(PeerChannel::kSubscription, std::bind_front(&Impl::ReceiveRecords, this));
  }

  ~Impl() override {
    network_.SetObserver(nullptr);
    network_.SetHandler(PeerChannel::kBlockList, nullptr);
    network_.SetHandler(PeerChannel::kVoice, nullptr);
    network_.SetHandler(PeerChannel::kSubscription, nullptr);
  }

  void HandleSessionStart(NodeId peer) override {
    connected_peers_.insert(peer);
    block_sender_.ResetPeer(peer);
    if (directory_.IsMixer(peer)) exchange_.AddPeer(peer);
  }

  void HandleSessionEnd(NodeId peer) override {
    connected_peers_.erase(peer);
    block_receiver_.DropWatermarks(peer);
    output_.RemoveSource(peer, subscribers_.ListCells(peer));
    watermarks_.RemoveRecipient(peer);
    exchange_.RemovePeer(peer);
    standbys_.RecordFailure(peer);
  }

  void HandleStatusChange(NodeId peer, PeerStatus status) override {
    const bool is_reachable = status == PeerStatus::kReachable || status == PeerStatus::kConnecting;
    gateways_.SetReachable(peer, is_reachable);
    if (is_reachable) {
      unreachable_mixers_.erase(peer);
    } else if (directory_.IsMixer(peer) && unreachable_mixers_.insert(peer).second) {
      standbys_.RecordFailure(peer);
    }
  }

 private:
  friend class Router;

  void ReceiveRecords(TimePoint arrival, NodeId peer, ByteView message) {
    // The sender may be a mixer that the local map does not list yet.
    exchange_.AddPeer(peer);
    Reader reader(message);
    std::array<SubscriptionRecord, 8> records;
    while (!reader.GetRemainder().empty()) {
      size_t count = 0;
      bool is_valid = true;
      while (count < records.size() && !reader.GetRemainder().empty() &&
             (is_valid = reader.Read(records[count])))
        std::visit([&](const auto& record) { PrefetchRecord(record); }, records[count++]);
      for (const SubscriptionRecord& record : std::span(records).first(count))
        std::visit([&](const auto& alternative) { ReceiveRecord(arrival, peer, alternative); },
                   record);
      if (!is_valid) {
        ++counters_.malformed_messages;
        return;
      }
    }
  }

  template <typename Record>
  void PrefetchRecord(const Record& record) const {
    if constexpr (requires { record.tile; }) subscribers_.PrefetchTile(record.tile);
  }

  void ReceiveRecord(TimePoint arrival, NodeId peer, const WatermarkRecord& record) {
    const auto is_valid = [](const PublishedRun& run) {
      return IsValidPosition(run.position) && run.radius >= 0;
    };
    if (!std::all_of(record.runs.begin(), record.runs.end(), is_valid)) {
      ++counters_.malformed_messages;
      return;
    }
    const Duration link_offset =
        peer == directory_.GetLocalId() ? 0us : network_.GetCurrentPacket().clock_offset;
    block_receiver_.DeliverWatermark(arrival,
                                     watermarks_.ReceiveRecord(arrival, peer, record, link_offset));
  }

  void ReceiveRecord(TimePoint /*arrival*/, NodeId /*peer*/, const UnknownMessage& /*record*/) {}

  template <typename TileRecord>
  void ReceiveRecord(TimePoint arrival, NodeId peer, const TileRecord& record) {
    exchange_.ReceiveRecord(arrival, peer, record);
  }

  void SendWatermarks(TimePoint now) {
    std::vector<NodeId> mixers = subscribers_.ListSharingPeers();
    mixers.push_back(directory_.GetLocalId());
    std::sort(mixers.begin(), mixers.end());
    NodeSet congested_mixers;
    for (const NodeId mixer : mixers) {
      if (network_.GetUnsentSize(mixer, PeerChannel::kSubscription) > kMaxUnsentSize)
        congested_mixers.insert(mixer);
    }
    const auto find_subscribers = [&](const CellAddress& cell) {
      subscribers_.FindRecentDestinations(now, cell, destinations_);
      return std::span<const NodeId>(destinations_);
    };
    watermarks_.SendWatermarks(
        now, mixers, find_subscribers,
        [&](NodeId mixer, WatermarkRecord record) {
          if (mixer == directory_.GetLocalId()) return ReceiveRecord(now, mixer, record);
          SendBlockLists(now, mixer, record);
          exchange_.QueueWatermark(mixer, std::move(record));
        },
        congested_mixers);
    subscribers_.ClearAdditions(now);
  }

  // No frame of a run may have carried its list. Only a speaker's newest list is sent, which its
  // frames need too.
  void SendBlockLists(TimePoint now, NodeId mixer, const WatermarkRecord& record) {
    if (std::ranges::count(record.runs, 0U, &PublishedRun::block_list_digest) ==
        std::ssize(record.runs))
      return;
    absl::flat_hash_set<PlayerId> speakers;
    for (auto run = record.runs.rbegin(); run != record.runs.rend(); ++run) {
      if (speakers.insert(run->speaker_id).second && run->blocked)
        block_sender_.SendBlockList(now, {.speaker_id = run->speaker_id, .blocked = run->blocked},
                                    mixer);
    }
  }

  // The result is valid until the next call.
  std::span<const NodeId> FindSubscribers(TimePoint now, const CellAddress& cell) {
    subscribers_.FindDestinations(now, cell, destinations_);
    return destinations_;
  }

  bool IsAcknowledged(const CellBox& cells, uint64_t message_count) const {
    bool is_acknowledged = true;
    VisitTiles(cells, [&](const TileKey& tile) {
      for (const NodeId peer : subscribers_.GetPresentPeers(tile)) {
        if (!is_acknowledged) return;
        is_acknowledged =
            network_.IsAcknowledged(peer, PeerChannel::kSubscription, message_count) ||
            !network_.IsReachable(peer);
      }
    });
    return is_acknowledged;
  }

  PeerNetwork& network_;
  RouterOutput& output_;
  RouterCounters counters_;
  MemberDirectory directory_;
  NodeSet connected_peers_;  // Those with a session.
  NodeSet unreachable_mixers_;
  GatewaySelector gateways_;
  InterestTable interests_;
  DistantStandbys standbys_{interests_};
  SubscriberTable subscribers_;
  SubscriptionExchange exchange_;
  BlockListSender block_sender_{network_};
  BlockListReceiver block_receiver_{output_, counters_};
  FrameForwarder forwarder_;
  WatermarkSender watermarks_;
  bool is_watermark_overdue_ = false;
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
  impl_->gateways_.SetMembers(impl_->directory_.GetMembers());
  impl_->unreachable_mixers_.clear();
  for (const Member& member : impl_->directory_.GetMembers()) {
    if (member.role != MemberRole::kMixer || member.id == impl_->directory_.GetLocalId()) continue;
    if (impl_->connected_peers_.contains(member.id)) impl_->exchange_.AddPeer(member.id);
    impl_->HandleStatusChange(member.id, impl_->network_.GetStatus(member.id));
  }
}

void Router::SetHearingRange(float range) { impl_->interests_.SetHearingRange(range); }

void Router::SetRelayEnabled(bool is_enabled) { impl_->network_.SetRelayEnabled(is_enabled); }

void Router::SetBusy(bool is_busy) { impl_->forwarder_.SetBusy(is_busy); }

void Router::UpdateListener(PlayerIndex player, const VerifiedPose& pose) {
  // A standby's subscription may not have been acknowledged yet.
  const bool was_standby = impl_->standbys_.EraseStandby(player);
  if (!impl_->interests_.UpdateListener(player, pose) && !was_standby) return;
  impl_->pending_subscriptions_[player] = std::nullopt;
  impl_->unsent_subscriptions_.push_back(player);
}

void Router::UpdateDistantStandby(PlayerIndex player, const VerifiedPose& pose,
                                  NodeId lease_holder) {
  impl_->standbys_.UpdateStandby(player, pose, lease_holder);
}

void Router::RemovePlayer(PlayerIndex player) {
  impl_->standbys_.EraseStandby(player);
  impl_->interests_.RemoveListener(player);
}

bool Router::IsSubscribed(PlayerIndex player) const {
  const CellBox* cells = impl_->interests_.FindCells(player);
  if (cells == nullptr) return false;
  const auto pending = impl_->pending_subscriptions_.find(player);
  if (pending == impl_->pending_subscriptions_.end()) return true;
  if (!pending->second || !impl_->IsAcknowledged(*cells, *pending->second)) return false;
  impl_->pending_subscriptions_.erase(pending);
  return true;
}

std::vector<NodeId> Router::ListSharingPeers() const {
  return impl_->subscribers_.ListSharingPeers();
}

std::shared_ptr<const SubscriptionSnapshot> Router::MakeSnapshot() const {
  auto snapshot = std::make_shared<SubscriptionSnapshot>();
  NodeSet failed_peers;
  for (const NodeId peer : ListSharingPeers()) {
    if (impl_->network_.GetStatus(peer) == PeerStatus::kFailed) failed_peers.insert(peer);
  }
  impl_->subscribers_.FillSnapshot(failed_peers, *snapshot);
  snapshot->sites.reserve(impl_->directory_.GetMembers().size());
  for (const Member& member : impl_->directory_.GetMembers())
    snapshot->sites[member.id] = member.site;
  return snapshot;
}

void Router::PublishFrame(TimePoint arrival, const VoiceFrame& frame, SiteMask destinations) {
  ++impl_->counters_.published_frames;
  const CellAddress cell = LocateCell(frame.pose.instance, frame.pose.pose.position);
  const bool renews_presence = frame.spurt_index == 0 || frame.sequence % kFramesPerRenewal == 0;
  if (!frame.IsTeleportMarker() && (renews_presence || !impl_->subscribers_.IsOpen(cell.tile)))
    impl_->interests_.RecordSpeech(arrival, cell.tile);
  // A local listener's new subscription applies at once.
  impl_->interests_.FlushUrgentChanges(arrival, impl_->exchange_);
  std::vector<NodeId>& mixers = impl_->destinations_;
  const bool has_new_mixer = impl_->subscribers_.FindDestinations(arrival, cell, mixers);
  // A mixer whose subscription has ended still holds frames for the backlog of a new listener.
  if (frame.IsTeleportMarker() && frame.confirmed_sites == 0)
    impl_->watermarks_.AppendRecipients(frame, mixers);
  impl_->forwarder_.ForwardFrame(arrival, frame, mixers, destinations, has_new_mixer);
}

void Router::SendBlockList(TimePoint now, PlayerId speaker_id, const SharedBlockList& blocked,
                           NodeId mixer) {
  impl_->block_sender_.SendBlockList(now, {.speaker_id = speaker_id, .blocked = blocked}, mixer);
}

SharedBlockList Router::FindBlockList(PlayerId speaker_id, uint64_t digest) const {
  return impl_->block_receiver_.FindList(speaker_id, digest);
}

void Router::PrefetchRoutes(std::span<const VoiceFrame* const> frames) const {
  absl::InlinedVector<CellAddress, 32> cells;
  for (const VoiceFrame* frame : frames)
    cells.push_back(LocateCell(frame->pose.instance, frame->pose.pose.position));
  impl_->subscribers_.PrefetchDestinations(cells);
}

void Router::PrefetchLogs(std::span<const VoiceFrame* const> frames) const {
  impl_->watermarks_.PrefetchStreams(frames);
}

void Router::LogFrame(TimePoint now, const VoiceFrame& frame, TimeInterval capture,
                      uint8_t pause_length) {
  impl_->watermarks_.AddFrame(now, frame, capture, pause_length,
                              std::bind_front(&Impl::FindSubscribers, impl_.get(), now));
}

void Router::LogUplinkGap(TimePoint now, const UplinkGap& gap) {
  impl_->watermarks_.AddUplinkGap(now, gap);
}

TimePoint Router::Poll(TimePoint now, Duration log_lag) {
  const bool is_log_complete = log_lag <= kMaxLogLag;
  if (impl_->is_watermark_overdue_ && is_log_complete) impl_->interests_.RequestBatch();
  const bool is_batch_due = now >= impl_->interests_.GetNextBatch();
  impl_->standbys_.Poll(now);
  impl_->interests_.FlushChanges(now, impl_->exchange_);
  if (is_batch_due) {
    if (is_log_complete) impl_->SendWatermarks(now);
    impl_->is_watermark_overdue_ = !is_log_complete;
    impl_->block_sender_.EraseExpiredLists(now);
    impl_->block_receiver_.EraseExpiredEntries(now);
  }
  impl_->exchange_.SendRecords();
  for (const PlayerIndex player : impl_->unsent_subscriptions_) {
    impl_->pending_subscriptions_[player] = impl_->network_.GetReliableMessageCount();
  }
  impl_->unsent_subscriptions_.clear();
  return impl_->interests_.GetNextBatch();
}

const RouterCounters& Router::GetCounters() const { return impl_->counters_; }

}  // namespace localemix
