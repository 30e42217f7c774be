#pragma once

#include "mixer/control/mixer_control.h"
#include "mixer/core/attachment_planner.h"
#include "mixer/core/downlink_sender.h"
#include "mixer/core/migrator.h"
#include "mixer/core/probe_responder.h"
#include "mixer/work_counter.h"
#include "overload/lateness_monitor.h"
#include "overload/stale_input_filter.h"

namespace localemix {

// The state machine of one core: its attachments with their uplinks, leases, mixes and downlinks.
// It never waits for another thread.
class MixerCore : public Node, private MixOutput {
 public:
  MixerCore(const MixerConfig& config, CoreIndex index, CoreExchange& exchange,
            MixerControl& control, DatagramSink& sink);

  void ReceiveDatagram(TimePoint arrival, const Address& source, ByteView data) override;
  void ReceivePreparedDatagrams(std::span<const ReceivedDatagram> datagrams) override;
  TimePoint Poll(TimePoint now) override;

  void SetUtilization(TimePoint now, double utilization);
  MixerCounters GetCounters() const;

 private:
  bool IsActive() const { return (exchange_.GetActiveCores() & ToCoreMask(index_)) != 0; }
  void UpdatePeerProgress(TimePoint previous_poll_time);
  void ReceiveEvents();
  void ServiceAttachments();
  void PrefetchServices(std::span<const uint32_t> indexes, size_t position) const;
  void ReviewAttachment(Attachment& attachment);
  void SendDuePackets();
  void UpdateStatus();

  void HandleEvent(const Recycled<PeerVoices>& voices) { frames_.ReceiveVoices(*voices); }
  void HandleEvent(const std::shared_ptr<const Watermark>& watermark);
  void HandleEvent(const std::shared_ptr<const MixerView>& view);
  void HandleEvent(std::unique_ptr<Attachment>& attachment);
  void HandleEvent(AttachmentCommand& command);
  void HandleEvent(const NewLogin& login);
  void HandleEvent(const SourceRemoval& removal);
  void HandleEvent(const MigrationNotice& notice) { migrator_.ExpectAttachment(notice); }
  void HandleEvent(const MigrationEnd& end) { migrator_.EndMigration(end.connection_id); }
  void HandleEvent(AttachmentTransfer& transfer);
  void HandleEvent(const MigrationResults& results) { leases_.ApplyResults(results); }
  void HandleEvent(std::shared_ptr<const ChannelDeliveries>& deliveries) {
    channels_.GetSender().AddDeliveries(std::move(deliveries));
  }
  void ApplyCommand(Attachment& attachment, AttachmentCommand::Body& body);

  bool SelectsPosition(InstanceId instance, Vector3 position) const override {
    return frames_.SelectsPosition(instance, position);
  }
  void PrefetchPosition(InstanceId instance, Vector3 position) const override {
    frames_.PrefetchPosition(instance, position);
  }
  bool AdmitFrame(const FrameContent& frame) override { return frames_.AdmitFrame(frame); }
  void ReportRelease(PlayerId speaker_id, StreamId stream_id, uint32_t sequence) override;
  void ReportOmission(ListenerIndex listener, TimeInterval captures, NoticeReason reason) override;
  void EmitMix(ListenerIndex listener, const RenderedMix& mix) override;
  bool ConfirmLastMix(ListenerIndex listener) override;
  void EmitCrowdUpdate(ListenerIndex listener, CrowdUpdate& update) override;
  void PrefetchListener(ListenerIndex listener) const override;
  bool MayHaveUnreadTeleport(uint32_t path) const override;

  CoreIndex index_;
  CoreExchange& exchange_;
  MixerControl& control_;
  ControlPort port_;
  MixerClock clock_;
  std::shared_ptr<const MixerView> shared_view_;
  MixerView view_;  // A copy of `*shared_view_`.
  MixerCounters counters_;
  ReadProgress reading_;
  AttachmentTable attachments_;
  RequestQueue requests_;
  CompletenessTracker tracker_;
  MixEngine engine_;
  FrameReceiver frames_;
  LeaseManager leases_;
  AttachmentAdmission admission_;
  PoseConfirmer confirmer_;
  VoicePublisher publisher_;
  OutageReporter outages_;
  ChannelService channels_;
  UplinkReceiver uplinks_;
  AttachmentPlanner planner_;
  DownlinkSender sender_;
  Migrator migrator_;
  ProbeResponder probes_;
  StaleInputFilter stale_input_;
  WorkSampler work_sampler_;
  LatenessMonitor lateness_;
  std::vector<Attachment*> serviced_;    // In the current Poll.
  TimePoint event_time_{};               // When the current event was posted.
  TimePoint due_time_ = kDistantFuture;  // Of the next Poll.
  TimePoint status_time_ = kDistantPast;
  CoreMask lagging_cores_ =
      0;  // Over a frame behind with their input. The first stands for the control too.
  TimePoint peer_service_time_{};
  Duration peer_stall_{};  // How long this core has run since `peer_service_time_` changed.
};

}  // namespace localemix
