#include "mixer/mixer.h"

#include <algorithm>

#include "mixer/attachment_planner.h"
#include "mixer/downlink_sender.h"
#include "mixer/drain_coordinator.h"
#include "mixer/join_redirector.h"
#include "mixer/load_reporter.h"
#include "mixer/uplink_receiver.h"
#include "mixer/work_counter.h"
#include "mixing/timeline.h"
#include "protocol/version_mismatch.h"

namespace localemix {
namespace {

// Frames captured this soon after a kick count as the kicked login's.
constexpr Duration kMinRejoinTime = 800ms;
constexpr size_t kPrefetchCount = 8;  // Datagrams whose cache misses overlap.
constexpr Duration kStatusInterval = 100ms;
// A client that acknowledges nothing is dropped before its queue grows further.
constexpr size_t kMaxControlBacklog = 32768;
// Below this, moving a gateway's or relay's work to other busy mixers does more harm than good.
constexpr Duration kMaxForwardingBacklog = 300ms;

}  // namespace

class Mixer::Impl : private RouterOutput, private MixOutput {
 public:
  Impl(const MixerConfig& config, WorkerPool& workers, std::vector<DatagramSink*> sinks,
       EpochStore& epoch_store)
      : context_(config, workers, std::move(sinks), epoch_store, *this, *this) {}

  void PrepareDatagram(ReceivedDatagram& datagram) const {
    const std::optional<PacketType> type = PeekPacketType(datagram.data);
    if (type == PacketType::kPeer) context_.network.PrepareDatagram(datagram);
    if (type == PacketType::kUplink) receiver_.DecryptUplink(datagram);
  }

  void ReceivePreparedDatagrams(std::span<const ReceivedDatagram> datagrams) {
    for (size_t index = 0; index < datagrams.size(); ++index) {
      if (index % kPrefetchCount == 0)
        receiver_.PrefetchState(
            datagrams.subspan(index, std::min(kPrefetchCount, datagrams.size() - index)));
      ReceivePreparedDatagram(datagrams[index]);
    }
  }

  void ReceivePreparedDatagram(const ReceivedDatagram& datagram) {
    context_.now = std::max(context_.now, datagram.arrival);
    context_.reading.RecordArrival(datagram.arrival);
    if (PeekPacketType(datagram.data) == PacketType::kPeer ||
        PeekOtherVersionType(datagram.data) == PacketType::kPeer)
      return context_.network.ReceivePreparedDatagrams({&datagram, 1});
    if (!context_.self) return redirector_.AnswerHello(datagram);

    ++context_.status.received_client_packets;
    const std::optional<PacketHeader> header = PeekPacketHeader(datagram.data);
    if (header && header->type == PacketType::kHello) {
      admission_.ReceiveHello(datagram.arrival, datagram.source, datagram.data);
    } else if (header && header->type == PacketType::kUplink) {
      receiver_.ReceiveUplink(datagram);
    } else {
      context_.status.dropped_client_packets.CountError(ClassifyInvalidDatagram(datagram.data));
      if (const auto refusal = MakeVersionRefusal(datagram.data))
        context_.sinks[0]->Send(datagram.source, *refusal);
    }
  }

  TimePoint Poll(TimePoint now) {
    context_.now = now;
    context_.reading.FinishReading(now);
    ++poll_count_;
    context_.network.SetBacklogged(context_.status.is_unfit || context_.status.is_isolated ||
                                   context_.reading.GetQueueDelay() > kMaxForwardingBacklog);
    TimePoint next = context_.follower.Poll(now);
    if (context_.follower.HasCaughtUp() && context_.GetMap().GetEpoch() != context_.status.epoch)
      ApplyMap();
    if (context_.self) {
      if (now >= status_time_) UpdateStatus();
      admission_.SendReplies();
      context_.tracker.ApplyWatermarks(now);
      ServiceAttachments();
      confirmer_.SendConfirmations();
      next = std::min(
          {next, status_time_, admission_.GetLogins().Poll(), confirmer_.GetNextSendTime()});
    } else {
      next = std::min(next, drain_.AnnounceWaitForMap());
    }
    next = std::min(next, context_.router.Poll(now));
    next = std::min(next, context_.network.Poll(now));
    // Forwarded frames and releases do not wait for the mixing.
    context_.sinks[0]->Flush();
    const TimePoint mix_time = context_.engine.Poll(now);
    SendDuePackets();
    next = std::min(next, context_.attachments.GetNextServiceTime());
    // Timers share the wake-ups of the mixing. Any other wake-up also forwards a smaller batch.
    return std::min(mix_time, GetSlotTime(CeilToSlot(next)));
  }

  void SetUtilization(TimePoint now, double utilization) {
    context_.engine.SetUtilization(now, utilization);
    context_.capacity.AddSample({.utilization = utilization,
                                 .modeled_utilization = TakeModeledUtilization(now),
                                 .speed = context_.engine.GetSpeed(),
                                 .listener_count = context_.status.listener_count});
    context_.utilization = static_cast<float>(utilization);
  }

  void SetCalibratedCapacity(uint32_t capacity) { context_.config.calibrated_capacity = capacity; }

  void SetKeys(const KeyRing& token_keys, const KeyRing& peer_keys) {
    context_.config.token_keys = token_keys;
    context_.config.peer_keys = peer_keys;
    context_.network.SetKeys(peer_keys);
  }

  void StartDrain() { drain_.StartDrain(); }

  MixerStatus GetStatus() const {
    MixerStatus status = context_.status;
    status.is_serving = context_.self.has_value();
    status.backlog = context_.reading.GetQueueDelay();
    status.attachment_count = context_.attachments.GetSize();
    status.sent_client_packets = sender_.GetSentPacketCount();
    status.engine = context_.engine.GetCounters();
    status.router = context_.router.GetCounters();
    status.peers = context_.network.GetCounters();
    return status;
  }

  const LocaleMap& GetMap() const { return context_.GetMap(); }

 private:
  // The busy share that the cost model gives for the work since the previous call.
  double TakeModeledUtilization(TimePoint now) {
    const MixerCost total = EstimateMixerCost(CountWork(GetStatus(), poll_count_));
    const MixerCost cost = total - std::exchange(sampled_cost_, total);
    const std::optional<TimePoint> start = std::exchange(sample_time_, now);
    if (!start || now <= *start) return 0;
    return cost.GetBusyTime(context_.sinks.size()) / ToSeconds(now - *start);
  }

  void DeliverFrame(TimePoint arrival, const VoiceFrame& frame) override {
    if (IsSanctioned(frame))
      return ReportRelease(frame.speaker_id, frame.stream_id, frame.sequence);
    // Such a frame would make every mix that holds it miss its deadline.
    const Duration queue_delay = context_.reading.GetQueueDelay();
    const bool is_stale = queue_delay > 0us && arrival + queue_delay + kFrameDuration >
                                                   frame.pose.time + kMaxPositionAge;
    if (!is_stale || frame.IsTeleportMarker()) context_.engine.InsertFrame(arrival, frame);
  }

  // The speaker's mixer enforces sanctions too, but its map is old after a pause.
  bool IsSanctioned(const VoiceFrame& frame) const {
    const Sanction sanction = context_.GetMap().GetSanction(frame.speaker_id);
    const UnixTime capture_time = context_.GetUnixTime() - (context_.now - frame.capture_time);
    return sanction.is_muted || sanction.is_banned ||
           (sanction.kicked_at != UnixTime{} && capture_time < sanction.kicked_at + kMinRejoinTime);
  }

  void DeliverWatermark(TimePoint arrival, Watermark watermark) override {
    context_.tracker.AddWatermark(arrival, std::move(watermark));
  }

  void RemoveSource(NodeId source, std::span<const CellAddress> cells) override {
    context_.tracker.RemoveSource(context_.now, source, cells);
  }

  void ReportRelease(PlayerId speaker_id, uint16_t stream_id, uint32_t sequence) override {
    context_.tracker.AddFrame(context_.now, speaker_id, stream_id, sequence);
  }

  void ReportOmission(ListenerIndex listener, TimeInterval captures, NoticeReason reason) override {
    context_.attachments.GetAttachment(listener).emission.completeness.AddGap(captures, reason);
  }

  void EmitMix(ListenerIndex listener, const RenderedMix& mix) override {
    sender_.QueueMix(0, context_.attachments.GetAttachment(listener), mix);
  }

  bool ConfirmLastMix(ListenerIndex listener) override {
    return sender_.ConfirmLastMix(0, context_.attachments.GetAttachment(listener));
  }

  void EmitCrowdUpdate(ListenerIndex listener, CrowdUpdate& update) override {
    Attachment& attachment = context_.attachments.GetAttachment(listener);
    update.fencing_token = attachment.emission.token;
    attachment.emission.stream.crowd_updates.AddUpdate(update, attachment.link.GetControlChannel());
  }

  void FinishBatch() override { sender_.PostPackets(0); }

  void ApplyMap() {
    const LocaleMap& map = context_.GetMap();
    context_.status.epoch = map.GetEpoch();
    const Member* self = map.FindMember(context_.config.node_id);
    if (self != nullptr) context_.self = *self;
    context_.status.is_draining =
        drain_.IsDrainRequested() || self == nullptr || self->state == MemberState::kDraining;
    if (std::exchange(members_digest_, map.GetMembersDigest()) != map.GetMembersDigest()) {
      context_.router.SetMembers(context_.follower.GetMembers());
      status_time_ = kDistantPast;
    }
    if (std::exchange(sanctions_digest_, map.GetSanctions().GetDigest()) !=
        map.GetSanctions().GetDigest()) {
      admission_.ApplySanctions();
    }
    context_.router.SetHearingRange(map.GetWorldSettings().hearing_range);
    context_.router.SetRelayEnabled(UsesRouting(map.GetPolicy()));
    if (self != nullptr)
      context_.network.SetRelayPenalties(map.GetPlacement().GetPenalties(self->site));
    context_.engine.SetWorldSettings(map.GetWorldSettings());
  }

  void UpdateStatus() {
    status_time_ = context_.now + kStatusInterval;
    drain_.UpdateDepartures();
    leases_.FinishHandovers();
    context_.status.is_isolated = context_.network.IsIsolated();
    context_.capacity.UpdateLedger(*context_.self, context_.config.calibrated_capacity,
                                   context_.follower.GetMembers(), context_.attachments);
    context_.status.is_unfit = context_.capacity.IsUnfit();
    context_.status.is_overloaded =
        context_.status.is_unfit || context_.capacity.IsSaturated() || context_.engine.IsRefusing();
    context_.status.is_full = !context_.AcceptsJoins();
    context_.status.measured_capacity = context_.capacity.GetLedger().GetCapacity();

    for (const NodeId peer : context_.roster.UpdateMixers(
             context_.follower.GetMembers(), context_.network, context_.capacity.GetPeers())) {
      admission_.GetLogins().SendAllLogins(peer);
      redirector_.AdvertiseTo(peer);
    }
    ingress_selector_.SetSiteMatrix(context_.now, context_.network.GetSiteMatrix());
    const SiteDelays& delays = context_.network.GetSiteMatrix()[ToInteger(context_.self->site)];
    context_.delay_surplus.AddSample(context_.now, delays, context_.network.MeasureHighestDelays());
    reporter_.SendReports();
  }

  void ServiceAttachments() {
    while (Attachment* attachment = context_.attachments.PopDueAttachment(context_.now)) {
      if (context_.now >= attachment->expiry_time ||
          attachment->link.GetControlChannel().GetBacklogSize() > kMaxControlBacklog) {
        receiver_.RemoveAttachment(*attachment);
      } else {
        serviced_.push_back(attachment);
      }
    }
    for (Attachment* attachment : serviced_) ServiceAttachment(*attachment);
  }

  void ServiceAttachment(Attachment& attachment) {
    receiver_.CheckUplink(attachment);
    leases_.UpdateMixing(attachment);
    // A failover takes its reservation, whereas a handover waits for free capacity.
    if (attachment.emission.is_mixing ||
        (attachment.role == AttachmentRole::kListener && !attachment.awaits_admission &&
         context_.capacity.GetLedger().CountFree() > 0)) {
      context_.capacity.AddReservation(attachment);
    }
    if (attachment.emission.is_mixing) {
      planner_.UpdatePlan(attachment);
      admission_.RenewCredentials(attachment);
      reporter_.ReportListener(attachment);
      leases_.AttemptRelease(attachment);
    }
    if (drain_.IsGracePeriodOver(attachment) && attachment.role != AttachmentRole::kListener) {
      admission_.DismissAttachment(attachment, DisconnectReason::kUnavailable);
    }
  }

  // Runs after the mixing, because a mix makes a keepalive unnecessary.
  void SendDuePackets() {
    for (Attachment* attachment : serviced_) {
      sender_.QueueDuePackets(0, *attachment);
      context_.attachments.ScheduleService(
          *attachment, std::min({DownlinkSender::GetSendTime(*attachment),
                                 LeaseManager::GetStopTime(*attachment), attachment->expiry_time}));
    }
    sender_.PostPackets(0);
    serviced_.clear();
  }

  MixerContext context_;
  IngressSelector ingress_selector_;
  LeaseManager leases_{context_};
  Admission admission_{context_, leases_};
  PoseConfirmer confirmer_{context_};
  OutageReporter outages_{context_};
  UplinkReceiver receiver_{context_, leases_, admission_, ingress_selector_, confirmer_, outages_};
  AttachmentPlanner planner_{context_, ingress_selector_};
  DownlinkSender sender_{context_};
  LoadReporter reporter_{context_};
  DrainCoordinator drain_{context_};
  JoinRedirector redirector_{context_};
  std::vector<Attachment*> serviced_;  // In the current Poll.
  TimePoint status_time_ = kDistantPast;
  uint64_t poll_count_ = 0;
  std::optional<TimePoint> sample_time_;  // Of the last SetUtilization.
  MixerCost sampled_cost_;                // Of the work until `sample_time_`.
  Digest members_digest_ = 0;
  Digest sanctions_digest_ = 0;
};

Mixer::Mixer(const MixerConfig& config, WorkerPool& workers, std::vector<DatagramSink*> sinks,
             EpochStore& epoch_store)
    : impl_(std::make_unique<Impl>(config, workers, std::move(sinks), epoch_store)) {}
Mixer::~Mixer() = default;

void Mixer::PrepareDatagram(ReceivedDatagram& datagram) const { impl_->PrepareDatagram(datagram); }
void Mixer::ReceivePreparedDatagrams(std::span<const ReceivedDatagram> datagrams) {
  impl_->ReceivePreparedDatagrams(datagrams);
}
TimePoint Mixer::Poll(TimePoint now) { return impl_->Poll(now); }
void Mixer::SetUtilization(TimePoint now, double utilization) {
  impl_->SetUtilization(now, utilization);
}
void Mixer::SetCalibratedCapacity(uint32_t capacity) { impl_->SetCalibratedCapacity(capacity); }
void Mixer::SetKeys(const KeyRing& token_keys, const KeyRing& peer_keys) {
  impl_->SetKeys(token_keys, peer_keys);
}
void Mixer::StartDrain() { impl_->StartDrain(); }
MixerStatus Mixer::GetStatus() const { return impl_->GetStatus(); }
const LocaleMap& Mixer::GetMap() const { return impl_->GetMap(); }

}  // namespace localemix
