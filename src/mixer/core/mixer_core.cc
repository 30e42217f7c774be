#include "mixer/core/mixer_core.h"

#include "mixer/core/attachment_prefetch.h"
#include "mixing/slot_budget.h"

namespace localemix {
namespace {

// A client that acknowledges nothing is dropped before its queue grows further.
constexpr size_t kMaxControlBacklog = 32768;
constexpr Duration kSteadyReviewInterval = kMaxKeepaliveInterval;
constexpr Duration kTransitionReviewInterval = kKeepaliveInterval;
// A keepalive that is due this shortly before a review takes it along.
constexpr Duration kReviewLead = kMaxKeepaliveInterval / 3;
// A new holder's plan changes as the client's reports arrive.
constexpr Duration kMinSteadyLeaseAge = 3s;
// Metres per second. The windows of completeness bound a listener's path by one pose in each
// review.
constexpr float kMaxSteadySpeed = 25;

bool IsReviewDue(TimePoint now, const Attachment& attachment) {
  return now >= std::min({attachment.review_time - kReviewLead, attachment.review_deadline,
                          LeaseManager::GetStopTime(attachment)});
}

bool IsSteadyListener(TimePoint now, const Attachment& attachment) {
  return attachment.emission.is_mixing &&
         now >= attachment.planning.start_time + kMinSteadyLeaseAge &&
         !attachment.planning.plan.RequestsHandover() &&
         GetLength(attachment.GetPose().pose.velocity) <= kMaxSteadySpeed;
}

template <typename... Functions>
struct Overloaded : Functions... {
  using Functions::operator()...;
};
template <typename... Functions>
Overloaded(Functions...) -> Overloaded<Functions...>;

}  // namespace

MixerCore::MixerCore(const MixerConfig& config, CoreIndex index, CoreExchange& exchange,
                     MixerControl& control, DatagramSink& sink)
    : index_(index),
      exchange_(exchange),
      control_(control),
      port_{index, sink},
      clock_{config.clock_origin, config.read_clock},
      requests_(index, exchange),
      engine_(config.engine, *this, exchange.GetShards(), index),
      frames_(clock_, view_, exchange, reading_, requests_, engine_, tracker_),
      leases_(clock_, view_, tracker_, exchange, attachments_, requests_, engine_, counters_),
      admission_(clock_, view_, reading_, exchange.GetLedger(), attachments_, requests_, leases_,
                 counters_),
      confirmer_(clock_, view_, reading_, frames_),
      publisher_(clock_, view_, requests_, frames_, confirmer_, counters_),
      outages_(clock_, view_, requests_),
      channels_(clock_, view_, reading_, attachments_, requests_, sink, counters_),
      uplinks_({clock_, view_, attachments_, requests_, engine_, frames_, leases_, admission_,
                confirmer_, publisher_, outages_, channels_, sink, counters_},
               HashInteger(config.seed) + index),
      planner_(clock_, view_, exchange.GetLedger(), requests_, engine_),
      sender_(clock_, view_, reading_, exchange.GetLedger(), engine_, sink, counters_),
      migrator_(index, clock_, exchange, attachments_, requests_, frames_, leases_, uplinks_),
      probes_(clock_, view_, requests_, sink, counters_, HashInteger(~config.seed) + index) {}

void MixerCore::ReceiveDatagram(TimePoint arrival, const Address& source, ByteView data) {
  DatagramBuffer buffer;
  const ReceivedDatagram datagram{arrival, source, CopyDatagram(data, buffer)};
  ReceivePreparedDatagrams({&datagram, 1});
}

void MixerCore::ReceivePreparedDatagrams(std::span<const ReceivedDatagram> datagrams) {
  // Without its grants, each client fails over.
  if (exchange_.IsRequestQueueFull()) return;
  const TimePoint read_time = clock_.ReadSendTime();
  for (size_t index = 0; index < datagrams.size(); ++index) {
    uplinks_.PrefetchState(datagrams, index);
    ReceivedDatagram datagram = datagrams[index];
    clock_.AdvanceTo(datagram.arrival);
    reading_.RecordArrival(datagram.arrival);
    if (stale_input_.DropsPacket(read_time - datagram.arrival) &&
        PeekPacketType(datagram.data) != PacketType::kPeer) {
      ++counters_.rate_limited_packets;
    } else if (Attachment* attachment = uplinks_.FindAttachment(datagram.data)) {
      ++counters_.received_client_packets;
      uplinks_.ReceiveUplink(*attachment, datagram);
    } else if (!probes_.QueueProbe(datagram)) {
      control_.PrepareDatagram(datagram);
      requests_.AddDatagram(datagram);
    }
  }
}

TimePoint MixerCore::Poll(TimePoint now) {
  clock_.AdvanceTo(now);
  lateness_.StartPoll(now);
  reading_.FinishReading(clock_.now);
  probes_.AnswerProbes();
  const bool has_queries = requests_.HasQueries();
  requests_.PostBatch(clock_.now);
  if (!IsActive()) {
    if (has_queries) exchange_.WakeCores(ToCoreMask(kFirstCore));
    ReceiveEvents();
    due_time_ = kDistantFuture;
    return IsActive() ? now : kDistantFuture;
  }
  ++counters_.polls;
  sender_.StartPoll(now - due_time_);
  CoreExchange::Progress& progress = exchange_.GetProgress(index_);
  progress.read_time = reading_.GetValidReadTime();
  progress.unread_time = reading_.GetUnreadTime();
  progress.queue_delay = reading_.GetOwnQueueDelay();
  if (has_queries || index_ == kFirstCore) control_.ProcessInput(clock_.now, port_);

  // A decision is dated by `now`, which precedes the arrival of a view in this Poll.
  const Epoch epoch = exchange_.GetEpochFence().PinEpoch(index_);
  planner_.SetCitableEpoch(view_.is_map_citable && view_.state.epoch == epoch ? epoch : kNoEpoch);
  UpdatePeerProgress(progress.service_time);
  ReceiveEvents();
  if (clock_.now >= status_time_) UpdateStatus();
  tracker_.ApplyWatermarks(clock_.now);
  ServiceAttachments();
  confirmer_.SendConfirmations();

  // Forwarded frames and releases do not wait for the mixing.
  requests_.PostBatch(clock_.now);
  progress.service_time = clock_.now;
  const TimePoint control_time = control_.SendOutput(clock_.now, port_);

  engine_.SetSendDelay(sender_.GetSendDelay());
  const TimePoint mix_time = engine_.Poll(clock_.now);
  SendDuePackets();
  const TimePoint channel_time = channels_.GetSender().SendDeliveries();
  exchange_.GetEpochFence().UnpinEpoch(index_);
  migrator_.TransferDueAttachments(shared_view_);
  migrator_.RenewImportQuota(/*is_behind=*/mix_time <= clock_.now,
                             engine_.GetLimits().has_large_crowd);

  // Timers share the wake-ups of the mixing. Any other wake-up also forwards a smaller batch.
  const bool expects_events =
      !exchange_.HasOneActiveCore() || !exchange_.GetEvents(index_).IsEmpty();
  const TimePoint timer_time = std::min({status_time_, channel_time, confirmer_.GetNextSendTime(),
                                         attachments_.GetNextServiceTime(),
                                         expects_events ? clock_.now + 1us : kDistantFuture});
  const TimePoint next_time =
      std::min({mix_time, control_time, GetSlotTime(CeilToSlot(std::max(timer_time, now)))});
  due_time_ = std::max(next_time, now);
  lateness_.FinishPoll(due_time_);
  return next_time;
}

void MixerCore::SetUtilization(TimePoint now, double utilization) {
  engine_.SetUtilization(now, utilization);
  const double modeled = work_sampler_.TakeUtilization(now, CountCoreWork(GetCounters()));
  if (IsActive())
    requests_.AddRequest(CoreLoad{utilization, modeled, engine_.GetSpeed(),
                                  counters_.listener_count, engine_.GetLimits().GetLevel(),
                                  lateness_.TakeLateShare(now)});
}

MixerCounters MixerCore::GetCounters() const {
  MixerCounters counters = counters_;
  counters.engine = engine_.GetCounters();
  return counters;
}

void MixerCore::UpdatePeerProgress(TimePoint previous_poll_time) {
  const CoreExchange::Progress& peers = exchange_.GetPeerProgress();
  const TimePoint service_time = peers.service_time;
  if (std::exchange(peer_service_time_, service_time) != service_time) peer_stall_ = 0us;
  reading_.SetPeerProgress(peers.read_time, peers.queue_delay, peer_stall_);
  // A pause of the whole process does not count.
  peer_stall_ += std::min<Duration>(clock_.now - previous_poll_time, kFrameDuration);

  lagging_cores_ = peer_stall_ > kFrameDuration ? ToCoreMask(kFirstCore) : 0;
  ForEachCore(exchange_.GetActiveCores() & ~ToCoreMask(index_), [&](CoreIndex core) {
    if (exchange_.GetProgress(core).unread_time.load() < clock_.now - kFrameDuration)
      lagging_cores_ |= ToCoreMask(core);
  });
}

void MixerCore::ReceiveEvents() {
  const auto apply_newest_view = [&] {
    if (const std::shared_ptr<const MixerView> view = exchange_.TakeNewestView(index_))
      HandleEvent(view);
  };
  apply_newest_view();
  exchange_.GetEvents(index_).ConsumeAll([&](EventBatch& batch) {
    apply_newest_view();  // Its sanctions apply to the frames that were posted after it.
    clock_.AdvanceTo(event_time_ = batch.post_time);
    for (CoreEvent& event : batch.events)
      std::visit([&](auto& body) { this->HandleEvent(body); }, event);
  });
  tracker_.SetWatermarkDropTime(exchange_.GetWatermarkDropTime(index_));
}

void MixerCore::ServiceAttachments() {
  const std::span indexes = attachments_.TakeDueIndexes(clock_.now);
  for (size_t position = 0; position < indexes.size(); ++position) {
    PrefetchServices(indexes, position);
    Attachment& attachment = attachments_.GetAttachment(indexes[position]);
    if (clock_.now >= attachment.expiry_time ||
        attachment.link.GetControlChannel().GetBacklogSize() > kMaxControlBacklog) {
      uplinks_.RemoveAttachment(attachment);
      continue;
    }
    if (IsReviewDue(clock_.now, attachment)) ReviewAttachment(attachment);
    serviced_.push_back(&attachment);
  }
}

void MixerCore::PrefetchServices(std::span<const uint32_t> indexes, size_t position) const {
  constexpr size_t kDistance = 3;
  for (size_t next = position == 0 ? 0 : position + kDistance;
       next <= position + kDistance && next < indexes.size(); ++next)
    PrefetchForSending(attachments_.GetAttachment(indexes[next]));
  for (size_t next = position == 0 ? 0 : position + 1;
       next <= position + 1 && next < indexes.size(); ++next) {
    const Attachment& attachment = attachments_.GetAttachment(indexes[next]);
    if (attachment.role != AttachmentRole::kListener || !IsReviewDue(clock_.now, attachment))
      continue;
    PrefetchForReview(attachment);
    engine_.PrefetchListener(attachment.index);
  }
}

void MixerCore::ReviewAttachment(Attachment& attachment) {
  attachment.review_deadline = kDistantFuture;
  publisher_.CheckUplink(attachment);
  leases_.UpdateMixing(attachment);
  channels_.UpdateAttachment(attachment);
  admission_.UpdateReservation(attachment);
  if (attachment.emission.is_mixing) {
    planner_.UpdatePlan(attachment);
    admission_.RenewCredentials(attachment);
    planner_.ReportListener(attachment);
    leases_.AttemptRelease(attachment);
  }
  admission_.ApplyDrain(attachment);
  attachment.review_time =
      clock_.now + (IsSteadyListener(clock_.now, attachment) ? kSteadyReviewInterval
                                                             : kTransitionReviewInterval);
  if (attachment.emission.is_mixing)
    attachment.review_time = std::min(attachment.review_time, attachment.planning.update_time);
  attachment.review_deadline = std::min({attachment.review_deadline, attachment.expiry_time,
                                         publisher_.GetUplinkCheckTime(attachment)});
}

// Runs after the mixing, because a mix makes a keepalive unnecessary.
void MixerCore::SendDuePackets() {
  for (Attachment* attachment : serviced_) {
    sender_.QueueDuePackets(*attachment);
    attachments_.SetServiceTime(*attachment, std::min(DownlinkSender::GetSendTime(*attachment),
                                                      LeaseManager::GetStopTime(*attachment)));
  }
  sender_.FinishPoll();
  serviced_.clear();
}

void MixerCore::UpdateStatus() {
  status_time_ = clock_.now + kStatusInterval;
  frames_.UpdateStatus();
  leases_.FinishHandovers();
  planner_.CountPlans(attachments_);
  requests_.AddRequest(CoreReport{std::make_unique<MixerCounters>(GetCounters())});
}

void MixerCore::HandleEvent(const std::shared_ptr<const Watermark>& watermark) {
  frames_.ReceiveWatermark(event_time_, watermark);
}

void MixerCore::HandleEvent(const std::shared_ptr<const MixerView>& view) {
  leases_.SetEvidenceStart(exchange_.GetActivationTime(index_));
  if (view->version <= view_.version) return;
  // A plan must not wait for the next keepalive when this mixer starts to lose its listeners.
  const auto get_departure_causes = [](const MixerView& source) {
    return std::tuple(source.state.is_isolated, source.is_isolation_suspected,
                      source.state.is_draining);
  };
  if (get_departure_causes(*view) != get_departure_causes(view_))
    attachments_.ForEachAttachment(
        [&](Attachment& attachment) { attachments_.RequestService(attachment); });
  view_ = *(shared_view_ = view);
  engine_.SetWorldSettings(view_.map.GetWorldSettings());
}

void MixerCore::HandleEvent(std::unique_ptr<Attachment>& attachment) {
  Attachment& inserted = attachments_.InsertAttachment(std::move(attachment));
  attachments_.ScheduleService(inserted, inserted.expiry_time);
}

void MixerCore::HandleEvent(AttachmentCommand& command) {
  Attachment* attachment = attachments_.FindAttachment(command.connection_id);
  if (attachment == nullptr) return migrator_.DeferCommand(std::move(command));
  if (command.number <= attachment->command_number) return;
  attachment->command_number = command.number;
  ApplyCommand(*attachment, command.body);
}

void MixerCore::HandleEvent(const NewLogin& login) {
  engine_.ObserveLogin(event_time_, login.player_id, login.stream_id);
}

void MixerCore::HandleEvent(const SourceRemoval& removal) {
  tracker_.RemoveSource(event_time_, removal.source, removal.cells);
}

void MixerCore::HandleEvent(AttachmentTransfer& transfer) {
  ++counters_.migrations;
  HandleEvent(transfer.view);
  for (AttachmentCommand& command : migrator_.AdoptAttachment(transfer)) HandleEvent(command);
}

void MixerCore::ApplyCommand(Attachment& attachment, AttachmentCommand::Body& body) {
  const Overloaded apply{
      [&](ForwardedUplink& uplink) {
        uplinks_.ReceiveUplink(attachment, {uplink.arrival, uplink.source, uplink.data});
      },
      [&](const Dismissal& dismissal) {
        if (dismissal.reason == DisconnectReason::kEvicted) publisher_.PublishEviction(attachment);
        admission_.DismissAttachment(attachment, dismissal);
      },
      [&](const MuteChange& change) {
        if (std::exchange(attachment.admission.is_muted, change.is_muted))
          attachment.admission.unmute_time = clock_.now;
        attachments_.RequestService(attachment);
      },
      [&](const EvictionResult& result) { leases_.ApplyEvictionResult(attachment, result); },
      [&](const LookupResult&) { admission_.FinishLookup(attachment); },
      [&](const SubscriptionResult& result) {
        if (result.subscription_number == attachment.subscription.number)
          attachment.subscription.acknowledgement_time = clock_.now;
      },
      [&](const StandbyHintChange& hint) { attachment.planning.standby_hint = hint.site; },
      [&](const HolderChangeNotice& notice) {
        // The first change after the client's last packet to this mixer counts.
        if (attachment.uplink.holder_change_stamp <= attachment.uplink.pose_stamp)
          attachment.uplink.holder_change_stamp = notice.stamp;
      },
      [&](const Release& release) { leases_.ApplyRelease(attachment, release); },
      [&](const FinalCertificate& certificate) {
        leases_.ApplyCertificate(attachment, certificate);
      },
      [&](const PredecessorStamp& stamp) { leases_.ApplyStamp(attachment, stamp); },
      [&](const StateRecord& record) {
        uplinks_.ApplyStateRecord(attachment, record);
        channels_.UpdateAttachment(attachment);
      },
      [&](const Revocation& revocation) {
        attachment.link.QueueMessage(revocation);
        attachments_.RequestService(attachment);
      },
      [&](const MigrationOrder& order) { migrator_.StartMigration(attachment, order); }};
  std::visit(apply, body);
}

void MixerCore::ReportRelease(PlayerId speaker_id, StreamId stream_id, uint32_t sequence) {
  tracker_.AddFrame(clock_.now, speaker_id, stream_id, sequence);
}

void MixerCore::ReportOmission(ListenerIndex listener, TimeInterval captures, NoticeReason reason) {
  attachments_.GetAttachment(listener).emission.completeness.AddGap(captures, reason);
}

bool MixerCore::MayHaveUnreadTeleport(uint32_t path) const {
  const bool is_local = path < 64;  // It has a single base-64 digit.
  return (is_local ? lagging_cores_ : lagging_cores_ & ToCoreMask(kFirstCore)) != 0;
}

void MixerCore::PrefetchListener(ListenerIndex listener) const {
  const Attachment& attachment = attachments_.GetAttachment(listener);
  PrefetchForSending(attachment);
  PrefetchObject(attachment.state.is_audited);
  PrefetchObject(attachment.planning.epoch);
  attachments_.PrefetchTimer(listener);
}

void MixerCore::EmitMix(ListenerIndex listener, const RenderedMix& mix) {
  Attachment& attachment = attachments_.GetAttachment(listener);
  sender_.QueueMix(attachment, mix);
  // A new map may shorten the routes of what the listener hears.
  if (view_.is_map_citable && attachment.planning.epoch != view_.state.epoch)
    attachment.review_time = std::min(attachment.review_time, clock_.now + kKeepaliveInterval);
  // The mix postpones the keepalive, and the next mix can take further control messages.
  attachments_.SetServiceTime(
      attachment,
      std::min({DownlinkSender::GetSendTime(attachment, clock_.now + kKeepaliveInterval),
                LeaseManager::GetStopTime(attachment), attachment.review_time}));
}

bool MixerCore::ConfirmLastMix(ListenerIndex listener) {
  return sender_.ConfirmLastMix(attachments_.GetAttachment(listener));
}

void MixerCore::EmitCrowdUpdate(ListenerIndex listener, CrowdUpdate& update) {
  Attachment& attachment = attachments_.GetAttachment(listener);
  update.fencing_token = attachment.emission.token;
  attachment.emission.stream.crowd_updates.AddUpdate(update, attachment.link.GetControlChannel());
}

}  // namespace localemix
