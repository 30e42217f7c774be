#include "mixer/control/mixer_control.h"

#include "protocol/version_mismatch.h"

namespace localemix {
namespace {

// Cores read their sockets twice in a slot. Sending as often lets their frames share packets.
TimePoint GetNextOutputTime(TimePoint now) {
  const TimePoint middle = GetSlotTime(FloorToSlot(now)) + kSlotDuration / 2;
  return now < middle ? middle : middle + kSlotDuration / 2;
}

}  // namespace

MixerControl::MixerControl(const MixerConfig& config, CoreExchange& exchange, DatagramSink& sink,
                           EpochStore& epoch_store, std::unique_ptr<CorePolicy> policy)
    : node_id_(config.node_id),
      exchange_(exchange),
      clock_{config.clock_origin, config.read_clock},
      view_{.token_keys = config.token_keys, .peer_keys = config.peer_keys},
      random_(config.seed),
      network_({config.node_id, config.peer_keys, config.clock_origin, random_(), config.cipher},
               sink),
      follower_(config.controllers, network_, epoch_store, random_(), *config.map_task_runner),
      events_(exchange),
      attachments_(clock_, view_, exchange, events_, std::move(policy)),
      voice_(node_id_, clock_, view_, exchange, network_, events_, attachments_),
      logins_(clock_, view_, network_, follower_, homes_, registrations_, events_, attachments_,
              counters_),
      states_(clock_, view_, network_, homes_, registrations_, attachments_, *config.update_store),
      admission_({*config.cipher, clock_, view_, exchange.GetLedger(), network_, follower_,
                  attachments_, logins_, lookups_, *config.token_store, counters_, quality_},
                 random_()),
      capacity_(config.host_speed, exchange, network_),
      reporter_(network_, follower_, attachments_, exchange.GetCoreCount()),
      drain_(clock_, network_, follower_, voice_.GetRouter()),
      redirector_(clock_, view_, network_, random_()),
      core_counters_(exchange.GetCoreCount()) {
  view_.self.id = node_id_;
  follower_.SetUpdateHandler(std::bind_front(&StateRegistry::ApplyDirectUpdate, &states_));
  network_.SetHandler(PeerChannel::kRecording, [this](TimePoint, NodeId sender, ByteView bytes) {
    if (RecordingQuery query; Deserialize(bytes, query))
      network_.SendReliableMessage(sender, PeerChannel::kRecording,
                                   Serialize(recordings_.AnswerQuery(clock_.now, query)));
  });
  network_.SetHandler(PeerChannel::kLease, [this](TimePoint, NodeId, ByteView bytes) {
    LeaseMessage message;
    if (!Deserialize(bytes, message)) return;
    std::visit(
        [this](const auto& body) { attachments_.SendCommand(body.successor.connection_id, body); },
        message);
  });
}

void MixerControl::PrepareDatagram(ReceivedDatagram& datagram) const {
  if (PeekPacketType(datagram.data) == PacketType::kPeer) network_.PrepareDatagram(datagram);
}

void MixerControl::ProcessInput(TimePoint now, ControlPort& port) {
  if (!TryLock()) return;
  ConsumeRequests(now, port);
  Unlock(port);
}

TimePoint MixerControl::SendOutput(TimePoint now, ControlPort& port) {
  if (!TryLock()) return GetNextOutputTime(now);
  const TimePoint log_time = FindLogTime();
  ConsumeRequests(now, port);
  if (exchange_.HasOneActiveCore() ||
      (clock_.now >= output_time_ && (has_output_ || clock_.now >= timer_time_))) {
    has_output_ = false;
    network_.SetEpoch(exchange_.GetEpochFence().PinEpoch(port.core));
    const bool is_serving = view_.state.is_serving;
    timer_time_ =
        std::min({follower_time_, is_serving ? status_time_ : kDistantFuture, states_.Poll(),
                  is_serving ? lookups_.Poll() : drain_.AnnounceWaitForMap(), voice_.Poll(log_time),
                  channels_.Poll(clock_.now), network_.PollInto(clock_.now, port.outbox)});
  }
  if (!port.outbox.IsEmpty()) output_time_ = GetNextOutputTime(clock_.now);
  const TimePoint next =
      has_output_ ? output_time_ : GetSlotTime(CeilToSlot(std::max(timer_time_, now + 1us)));
  Unlock(port);

  port.outbox.SendPackets(port.sink);
  port.sink.Flush();
  // Another core may have found the control locked.
  if (exchange_.GetRequests().IsEmpty()) return next;
  ProcessInput(now, port);
  return GetNextOutputTime(now);
}

void MixerControl::SetKeys(const KeyRing& token_keys, const KeyRing& peer_keys) {
  view_.token_keys = token_keys;
  view_.peer_keys = peer_keys;
  network_.SetKeys(peer_keys);
  is_view_changed_ = true;
}

void MixerControl::StartDrain() {
  drain_.StartDrain();
  view_.state.is_draining = is_view_changed_ = true;
}

MixerStatus MixerControl::GetStatus() const {
  MixerStatus status{view_.state, counters_, voice_.GetCounters(), network_.GetCounters()};
  status.sent_reliable_messages = network_.GetReliableMessageCount();
  status.channels = channels_.GetCounters();
  status.attachment_count = attachments_.GetRecords().size();
  status.active_core_count = std::popcount(exchange_.GetActiveCores());
  return status;
}

void MixerControl::Unlock(const ControlPort& port) {
  if (voice_.HasLocalWatermark()) view_.subscriptions.reset();
  if (is_view_changed_ || !view_.subscriptions) PublishView();
  // The view's sanctions apply to the frames.
  events_.PostEvents(clock_.now);
  voice_.PostDeliveries();
  if (const auto deliveries = channels_.TakeDeliveries(clock_.now))
    events_.BroadcastDeliveries(clock_.now, deliveries);
  events_.PostEvents(clock_.now);
  exchange_.GetPeerProgress().read_time = peer_read_time_;
  exchange_.GetPeerProgress().service_time = peer_service_time_;
  const CoreMask urgent_cores = events_.TakeUrgentCores() & ~ToCoreMask(port.core);
  is_locked_ = false;
  exchange_.WakeCores(urgent_cores);
}

void MixerControl::ConsumeRequests(TimePoint now, ControlPort& port) {
  clock_.AdvanceTo(now);
  const CoreExchange::Progress& first_core = exchange_.GetProgress(kFirstCore);
  peer_read_time_ = first_core.read_time;
  peer_service_time_ = first_core.service_time;
  exchange_.GetPeerProgress().queue_delay = first_core.queue_delay.load();
  tasks_.ConsumeAll([&](const std::function<void()>& task) {
    task();
    has_output_ = true;
  });
  exchange_.GetRequests().ConsumeAll([&](const Recycled<RequestBatch>& pointer) {
    const RequestBatch& batch = *pointer;
    clock_.AdvanceTo(batch.post_time);
    requesting_core_ = batch.core;
    for (const ControlRequest& request : batch.requests)
      std::visit([this](const auto& body) { this->HandleRequest(body); }, request);
    for (const ReceivedDatagram& datagram : batch.datagrams.GetEntries())
      ReceiveDatagram(datagram, port.sink);
    voice_.ForwardFrames(batch);
    has_output_ = true;
  });

  const MixerState& state = view_.state;
  network_.SetBacklogged(state.overload_level >= OverloadLevel::kDegraded || state.is_isolated);
  network_.SetCongested(state.has_link_queue);
  voice_.GetRouter().SetBusy(state.overload_level >= OverloadLevel::kBusy);
  FollowMap();
  if (!state.is_serving) return;
  if (clock_.now >= status_time_ || state.is_isolated != network_.IsIsolated() ||
      view_.is_isolation_suspected != network_.IsIsolationSuspected())
    UpdateStatus();
  is_view_changed_ |= view_.partition_sites != network_.GetPartitionSites();
  admission_.SendReplies(port.sink);
}

void MixerControl::ReceiveDatagram(const ReceivedDatagram& datagram, DatagramSink& sink) {
  if (PeekPacketType(datagram.data) == PacketType::kPeer ||
      PeekOtherVersionType(datagram.data) == PacketType::kPeer)
    return network_.ReceivePreparedDatagrams({&datagram, 1});
  if (!view_.state.is_serving) return redirector_.AnswerHello(datagram, sink);

  ++counters_.received_client_packets;
  const std::optional<PacketHeader> header = PeekPacketHeader(datagram.data);
  if (header && header->type == PacketType::kHello) {
    admission_.ReceiveHello(datagram.arrival, datagram.source, datagram.data);
  } else if (header && header->type == PacketType::kUplink) {
    ForwardUplink(header->connection_id, datagram);
  } else {
    counters_.dropped_client_packets.CountError(ClassifyInvalidDatagram(datagram.data));
    if (const auto refusal = MakeVersionRefusal(datagram.data))
      sink.Send(datagram.source, *refusal);
  }
}

void MixerControl::ForwardUplink(ConnectionId connection_id, const ReceivedDatagram& datagram) {
  if (AttachmentRecord* record = attachments_.FindRecord(connection_id)) {
    if (exchange_.IsMailboxFull(record->core)) return;
    attachments_.SendCommand(
        *record,
        ForwardedUplink{
            datagram.arrival, datagram.source, {datagram.data.begin(), datagram.data.end()}});
  } else if (std::ranges::count(closed_connections_, connection_id) == 0) {
    counters_.dropped_client_packets.CountError(PacketError::kForged);
  }
}

void MixerControl::FollowMap() {
  follower_time_ = follower_.Poll(clock_.now);
  const bool is_epoch_open = follower_.HasCaughtUp() &&
                             exchange_.GetEpochFence().OpenEpoch(follower_.GetHighestSeenEpoch());
  if (follower_.HasCaughtUp() && GetMap().GetEpoch() != view_.state.epoch) ApplyMap();
  const bool is_citable = follower_.IsCitable() && is_epoch_open;
  is_view_changed_ |= std::exchange(view_.is_map_citable, is_citable) != is_citable;
}

void MixerControl::ApplyMap() {
  const LocaleMap& map = view_.map = GetMap();
  MixerState& state = view_.state;
  Router& router = voice_.GetRouter();
  is_view_changed_ = true;
  state.epoch = map.GetEpoch();
  const Member* self = map.FindMember(node_id_);
  if (self != nullptr) {
    view_.self = *self;
    state.is_serving = true;
    network_.SetRelayPenalties(map.GetPlacement().GetPenalties(self->site));
  }
  state.is_outside_map = self == nullptr;
  state.is_draining =
      drain_.IsDrainRequested() || self == nullptr || self->state == MemberState::kDraining;
  if (std::exchange(members_digest_, map.GetMembersDigest()) != map.GetMembersDigest()) {
    router.SetMembers(follower_.GetMembers());
    channels_.SetMembers(follower_.GetMembers());
    status_time_ = kDistantPast;
  }
  const std::pair digests(map.GetSanctions().GetDigest(), map.GetKicks().GetDigest());
  if (std::exchange(sanctions_digests_, digests) != digests) admission_.ApplySanctions();
  router.SetHearingRange(map.GetWorldSettings().hearing_range);
  router.SetRelayEnabled(UsesRouting(map.GetPolicy()));
}

void MixerControl::UpdateStatus() {
  const TimePoint now = clock_.now;
  MixerState& state = view_.state;
  status_time_ = now + kStatusInterval;
  is_view_changed_ = true;
  view_.drain_start = state.is_draining ? std::min(view_.drain_start, now) : kDistantFuture;
  drain_.UpdateDepartures(attachments_.GetRecords().size());
  state.is_drained = drain_.IsDrained();
  state.is_isolated = network_.IsIsolated();
  view_.is_isolation_suspected = network_.IsIsolationSuspected();

  MixerCounters totals;
  for (const MixerCounters& counters : core_counters_) totals += counters;
  view_.listener_count = totals.listener_count;
  view_.standby_count = totals.standby_count;
  capacity_.UpdateView(clock_, follower_.GetMembers(), totals, attachments_.GetRecords(), view_);
  attachments_.BalanceCores(capacity_.ListUtilizations());

  recordings_.EraseExpiredFrames(now);
  lookups_.UpdateRegistrations();
  for (const NodeId peer :
       view_.roster.UpdateMixers(now, follower_.GetMembers(), network_, view_.peer_capacities)) {
    logins_.SendAllLogins(peer);
    states_.AddPeer(peer);
    admission_.AddPeer(peer);
    redirector_.AdvertiseTo(peer);
  }
  view_.ingress_selector.SetSiteMatrix(now, network_.GetSiteMatrix());
  view_.site_delays = network_.GetSiteMatrix()[ToInteger(view_.self.site)];
  view_.delay_surplus.AddSample(now, view_.site_delays, network_.MeasureHighestDelays());
  reporter_.SendReports(view_, totals, exchange_.GetLedger().CountFreeForJoins());
  quality_.SendReports();
}

void MixerControl::PublishView() {
  is_view_changed_ = false;
  ++view_.version;
  if (!view_.subscriptions) view_.subscriptions = voice_.GetRouter().MakeSnapshot();
  view_.partition_sites = network_.GetPartitionSites();
  view_.partition_mixers.clear();
  for (const Member& member : view_.map.GetMembers()) {
    if ((view_.partition_sites & ToSiteMask(member.site)) != 0 && network_.IsReachable(member.id))
      view_.partition_mixers.push_back(member.id);
  }
  events_.BroadcastView(clock_.now, std::make_shared<const MixerView>(view_));
}

TimePoint MixerControl::FindLogTime() const {
  TimePoint time = kDistantFuture;
  ForEachCore(exchange_.GetActiveCores(), [&](CoreIndex core) {
    time = std::min<TimePoint>(time, exchange_.GetProgress(core).service_time);
  });
  return time;
}

void MixerControl::HandleRequest(const ListenerAdmission& admission) {
  logins_.AnnounceLogin(attachments_.GetRecord(admission.connection_id));
}

void MixerControl::HandleRequest(const HolderChange& change) {
  logins_.AnnounceHolderChange(attachments_.GetRecord(change.connection_id), change);
}

void MixerControl::HandleRequest(const StampQuery& query) {
  const LeaseExpiry& expiry = query.expiry;
  if (const auto stamp = network_.FindStamp(expiry.mixer_id, expiry.clock_id))
    attachments_.SendCommand(query.connection_id,
                             PredecessorStamp{expiry.mixer_id, expiry.clock_id, *stamp});
}

void MixerControl::HandleRequest(const AttachmentRemoval& removal) {
  AttachmentRecord& record = attachments_.GetRecord(removal.connection_id);
  voice_.RemovePlayer(record);
  attachments_.EraseRecord(record);
  std::shift_right(closed_connections_.begin(), closed_connections_.end(), 1);
  closed_connections_.front() = removal.connection_id;
}

void MixerControl::HandleRequest(const UplinkGap& gap) {
  voice_.GetRouter().LogUplinkGap(clock_.now, gap);
}

void MixerControl::HandleRequest(const LeaseDispatch& dispatch) {
  // The client relays a release too.
  if (std::holds_alternative<Release>(dispatch.message) &&
      !network_.IsReachable(dispatch.destination))
    return;
  network_.SendReliableMessage(dispatch.destination, PeerChannel::kLease,
                               Serialize(dispatch.message));
}

void MixerControl::HandleRequest(const AttachmentCommand& command) {
  attachments_.SendCommand(command.connection_id, command.body);
}

void MixerControl::HandleRequest(const MigrationEnd& end) {
  attachments_.FinishMigration(attachments_.GetRecord(end.connection_id));
}

void MixerControl::HandleRequest(const CoreReport& report) {
  core_counters_[requesting_core_] = *report.counters;
}

void MixerControl::HandleRequest(const CoreLoad& load) {
  capacity_.SetCoreLoad(requesting_core_, load);
  if (requesting_core_ != kFirstCore) return;
  view_.state.utilization = static_cast<float>(capacity_.AddSample(
      clock_.now, CountControlWork(voice_.GetCounters(), network_.GetCounters(), counters_)));
}

}  // namespace localemix
