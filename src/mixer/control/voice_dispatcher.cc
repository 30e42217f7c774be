#include "mixer/control/voice_dispatcher.h"

namespace localemix {
namespace {

// Lets the clock offsets of a new mixer converge, and limits how often its heartbeats change.
constexpr Duration kIdleTimeout = 5s;

// Calls `prefetch(frames)` for each group of `entries`, and then `visit(entry)` for its entries.
template <typename Entry>
void VisitInGroups(std::span<const Entry> entries, const auto& prefetch, const auto& visit) {
  while (!entries.empty()) {
    BoundedVector<const VoiceFrame*, 32> frames;
    const std::span group = entries.first(std::min(entries.size(), frames.max_size()));
    PrefetchBytes(group.data(), group.size_bytes());
    for (const Entry& entry : group) frames.push_back(&entry.frame);
    prefetch(frames);
    for (const Entry& entry : group) visit(entry);
    entries = entries.subspan(group.size());
  }
}

}  // namespace

VoiceDispatcher::VoiceDispatcher(NodeId node_id, const MixerClock& clock, const MixerView& view,
                                 CoreExchange& exchange, PeerNetwork& network, EventOutbox& events,
                                 AttachmentRegistry& attachments)
    : node_id_(node_id),
      clock_(clock),
      network_(network),
      exchange_(exchange),
      events_(events),
      attachments_(attachments),
      router_(node_id, network, *this),
      outages_(node_id, clock, view, network, router_, attachments) {}

RouterCounters VoiceDispatcher::GetCounters() const {
  RouterCounters counters = router_.GetCounters();
  counters.malformed_messages += malformed_count_;
  return counters;
}

void VoiceDispatcher::ApplyReport(const PeerVoiceReport& report) {
  for (const auto& [speaker_id, region] : report.spurts)
    attachments_.ObserveSpurt(speaker_id, region);
  malformed_count_ += report.malformed_count;
}

void VoiceDispatcher::UpdatePlayer(const PlayerUpdate& update) {
  AttachmentRecord& record = attachments_.GetRecord(update.connection_id);
  if (update.role == AttachmentRole::kListener &&
      update.subscription_number != record.subscription_number)
    pending_subscriptions_.emplace_back(update.connection_id, update.subscription_number);
  attachments_.UpdateRecord(record, update);
  if (update.role == AttachmentRole::kListener) {
    router_.UpdateListener(record.index, update.pose);
  } else if (update.role == AttachmentRole::kStandby && update.is_distant) {
    router_.UpdateDistantStandby(record.index, update.pose, update.lease_holder);
  } else {
    router_.RemovePlayer(record.index);
  }
  outages_.UpdatePlayer(record);
}

void VoiceDispatcher::RemovePlayer(const AttachmentRecord& record) {
  router_.RemovePlayer(record.index);
  outages_.RemovePlayer(record);
}

void VoiceDispatcher::ForwardFrames(const RequestBatch& batch) {
  VisitInGroups<LoggedFrame>(batch.logged_frames, std::bind_front(&Router::PrefetchLogs, &router_),
                             [&](const LoggedFrame& logged) {
                               router_.LogFrame(clock_.now, logged.frame, logged.capture,
                                                logged.pause_length);
                             });
  is_forwarding_ = true;
  VisitInGroups(batch.frames.GetEntries(), std::bind_front(&Router::PrefetchRoutes, &router_),
                [&](const RoutedFrame& routed) {
                  router_.PublishFrame(routed.arrival, routed.frame, routed.destinations);
                });
  is_forwarding_ = false;
}

TimePoint VoiceDispatcher::Poll(TimePoint log_time) {
  if (!attachment_time_ || !attachments_.GetRecords().empty()) attachment_time_ = clock_.now;
  network_.SetIdle(clock_.now >= *attachment_time_ + kIdleTimeout);
  outages_.Poll();
  const TimePoint next = router_.Poll(clock_.now, clock_.now - log_time);
  if (clock_.now >= subscription_check_time_ && !pending_subscriptions_.empty()) {
    subscription_check_time_ = clock_.now + kFrameDuration;
    std::erase_if(pending_subscriptions_, [&](const auto& pending) {
      AttachmentRecord* record = attachments_.FindRecord(pending.first);
      if (record == nullptr || record->subscription_number != pending.second) return true;
      if (!router_.IsSubscribed(record->index)) return false;
      attachments_.SendCommand(*record, SubscriptionResult{pending.second});
      return true;
    });
  }
  return pending_subscriptions_.empty() ? next : std::min(next, subscription_check_time_);
}

void VoiceDispatcher::PostDeliveries() {
  if (!voices_->frames.IsEmpty() || !voices_->bundles.IsEmpty()) {
    exchange_.PostVoices(clock_.now, std::move(voices_));
    voices_ = exchange_.TakeVoices();
  }
  for (const auto& watermark : watermarks_) events_.BroadcastWatermark(clock_.now, watermark);
  watermarks_.clear();
  has_local_watermark_ = false;
}

void VoiceDispatcher::DeliverFrame(TimePoint arrival, const VoiceFrame& frame) {
  if (!is_forwarding_) voices_->frames.AddEntry({.arrival = arrival, .frame = frame});
}

bool VoiceDispatcher::DeliverBundle(const VoiceBundle& bundle) {
  voices_->bundles.AddEntry({bundle});
  return true;
}

void VoiceDispatcher::DeliverWatermark(TimePoint /*arrival*/, Watermark watermark) {
  outages_.ObserveWatermark(watermark);
  has_local_watermark_ |= watermark.source == node_id_;
  watermarks_.push_back(std::make_shared<const Watermark>(std::move(watermark)));
}

void VoiceDispatcher::RemoveSource(NodeId source, std::span<const CellAddress> cells) {
  std::erase_if(watermarks_, [&](const auto& watermark) { return watermark->source == source; });
  // The marks reach into the future, in which an inactive core may become active.
  for (size_t core = 0; core < exchange_.GetCoreCount(); ++core)
    events_.AddUrgentEvent(core, SourceRemoval{source, {cells.begin(), cells.end()}});
}

}  // namespace localemix
