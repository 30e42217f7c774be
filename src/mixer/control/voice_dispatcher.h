#pragma once

#include "mixer/control/outage_dispatcher.h"

namespace localemix {

// Connects the cores to the mixer's Router, in both directions.
class VoiceDispatcher : private RouterOutput {
 public:
  VoiceDispatcher(NodeId node_id, const MixerClock& clock, const MixerView& view,
                  CoreExchange& exchange, PeerNetwork& network, EventOutbox& events,
                  AttachmentRegistry& attachments);

  Router& GetRouter() { return router_; }
  RouterCounters GetCounters() const;

  void UpdatePlayer(const PlayerUpdate& update);
  void RemovePlayer(const AttachmentRecord& record);
  void ForwardFrames(const RequestBatch& batch);
  void ApplyReport(const PeerVoiceReport& report);
  void PublishOutage(const ClientOutage& outage) { outages_.PublishOutage(outage); }
  void PublishHolderLoss(const HolderLoss& loss) { outages_.PublishHolderLoss(loss); }
  void UpdateLocation(const LocationUpdate& update) { outages_.UpdateLocation(update); }

  // Call before PeerNetwork::Poll. Returns when it is next needed. See Router::Poll for `log_time`.
  TimePoint Poll(TimePoint log_time);
  // Whether this mixer's own watermark is due to be posted. It lets cores certify, so a view with
  // the present subscriptions must precede it.
  bool HasLocalWatermark() const { return has_local_watermark_; }
  // Passes the delivered frames and watermarks to the cores.
  void PostDeliveries();

 private:
  void DeliverFrame(TimePoint arrival, const VoiceFrame& frame) override;
  bool DeliverBundle(const VoiceBundle& bundle) override;
  void DeliverWatermark(TimePoint arrival, Watermark watermark) override;
  void RemoveSource(NodeId source, std::span<const CellAddress> cells) override;

  NodeId node_id_;
  const MixerClock& clock_;
  PeerNetwork& network_;
  CoreExchange& exchange_;
  EventOutbox& events_;
  AttachmentRegistry& attachments_;
  Router router_;
  OutageDispatcher outages_;
  Recycled<PeerVoices> voices_ = exchange_.TakeVoices();
  size_t malformed_count_ = 0;  // Of the entries of bundles.
  std::vector<std::shared_ptr<const Watermark>> watermarks_;
  bool has_local_watermark_ = false;
  bool is_forwarding_ = false;  // The cores have the router's current frame already.
  std::vector<std::pair<ConnectionId, uint32_t>> pending_subscriptions_;  // With their numbers.
  std::optional<TimePoint> attachment_time_;  // When the mixer last had one, or its first Poll.
  TimePoint subscription_check_time_ = kDistantPast;
};

}  // namespace localemix
