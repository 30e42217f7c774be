#pragma once

#include "mixer/core/pose_receiver.h"

namespace localemix {

// Applies what clients send on their attachments: roles, poses, grants, voice and control messages.
class UplinkReceiver {
 public:
  UplinkReceiver(const UplinkDependencies& dependencies, uint64_t seed);

  // Returns null unless `datagram` is an uplink of an attachment of this core.
  Attachment* FindAttachment(ByteView datagram) const;
  // Decrypts `datagram.data` in place. May remove `attachment`.
  void ReceiveUplink(Attachment& attachment, const ReceivedDatagram& datagram);
  // Call before each of `datagrams` is received, in order. Prefetches what the next ones need.
  void PrefetchState(std::span<const ReceivedDatagram> datagrams, size_t index) const;
  // Corrects the state and the position of `attachment`, if `record` binds it.
  void ApplyStateRecord(Attachment& attachment, const StateRecord& record);
  void RemoveAttachment(Attachment& attachment);
  // Call at the source and at the target of a migration.
  void DetachAttachment(Attachment& attachment);
  void AttachAttachment(Attachment& attachment);

 private:
  // Each step reads what the previous one has prefetched.
  void PrefetchStep(int step, ByteView datagram) const;
  void ApplyUplink(TimePoint arrival, const Address& source, Attachment& attachment,
                   const Uplink& uplink);
  void ReceiveMessages(Attachment& attachment, const ControlSegment& control);
  void SetRole(Attachment& attachment, AttachmentRole role);
  void UpdateLeaseHolder(Attachment& attachment, const Uplink& uplink);
  void UpdateListenerSettings(Attachment& attachment);

  void HandleMessage(Attachment& attachment, const SignedState& message) {
    poses_.ApplySignedState(attachment, message);
  }
  void HandleMessage(Attachment& attachment, const SpeakerVolume& message);
  void HandleMessage(Attachment& attachment, const BlockChange& message);
  void HandleMessage(Attachment& attachment, const PreferencesComplete& message);
  void HandleMessage(Attachment& attachment, const ClientReport& message);
  void HandleMessage(Attachment& attachment, const HandoverOffer& message);
  void HandleMessage(Attachment& attachment, const Release& message);
  void HandleMessage(Attachment& attachment, const QualityReport& message);
  static void HandleMessage(Attachment& attachment, const RouteReport& message);
  void HandleMessage(Attachment& attachment, const BlockDifferenceUpdate& message);
  void HandleMessage(Attachment& attachment, const OutageReport& message) const {
    outages_.ReportOutage(attachment, message);
  }
  void HandleMessage(Attachment& attachment, const PreviousHolderReport& message) const {
    // The first packet of an attachment that a failover opens may already name this mixer.
    if (attachment.previous_holder == kNoNode) attachment.previous_holder = message.mixer_id;
    outages_.ReportPreviousHolder(attachment, message);
  }
  void HandleMessage(Attachment& attachment, const SpokenRun& message) const {
    channels_.GetPublisher().PublishRun(attachment, message);
  }
  void HandleMessage(Attachment& attachment, const DiscardReport& message) const {
    outages_.ReportDiscardedSpeech(attachment, message);
  }

  const MixerClock& clock_;
  const MixerView& view_;
  AttachmentTable& attachments_;
  RequestQueue& requests_;
  MixEngine& engine_;
  FrameReceiver& frames_;
  LeaseManager& leases_;
  AttachmentAdmission& admission_;
  PoseConfirmer& confirmer_;
  VoicePublisher& publisher_;
  const OutageReporter& outages_;
  ChannelService& channels_;
  DatagramSink& sink_;
  MixerCounters& counters_;
  Random random_;
  PosePropagator propagator_;
  PoseReceiver poses_;
};

}  // namespace localemix
