#pragma once

#include "mixer/admission.h"
#include "mixer/ingress_selector.h"
#include "mixer/outage_reporter.h"
#include "mixer/pose_confirmer.h"

namespace localemix {

// Applies what clients send on their attachments: roles, poses, grants, voice and control messages.
class UplinkReceiver {
 public:
  UplinkReceiver(MixerContext& context, LeaseManager& leases, Admission& admission,
                 const IngressSelector& ingress_selector, PoseConfirmer& confirmer,
                 const OutageReporter& outages)
      : context_(context),
        leases_(leases),
        admission_(admission),
        ingress_selector_(ingress_selector),
        confirmer_(confirmer),
        outages_(outages) {}

  // The two steps of Node::ReceiveDatagram, for a packet of type kUplink.
  void DecryptUplink(ReceivedDatagram& datagram) const;
  void ReceiveUplink(const ReceivedDatagram& datagram);
  // Prefetches what ReceiveUplink needs for those of `datagrams` that are uplinks.
  void PrefetchState(std::span<const ReceivedDatagram> datagrams) const;
  void RemoveAttachment(Attachment& attachment);
  // Logs an uplink gap while this mixer cannot know whether the player speaks.
  void CheckUplink(Attachment& attachment);

 private:
  Attachment* FindAttachment(ByteView datagram) const;
  bool IsRecentlyClosed(ByteView datagram) const;
  void ApplyUplink(TimePoint arrival, const Address& source, Attachment& attachment,
                   const Uplink& uplink);
  void ReceiveMessages(Attachment& attachment, const ControlSegment& control);
  void SetRole(Attachment& attachment, AttachmentRole role);
  void UpdatePose(Attachment& attachment, TimePoint time, const Uplink& uplink);
  void PropagatePose(const Attachment& attachment);
  void PublishVoice(TimePoint arrival, Attachment& attachment, const VerifiedPose& pose,
                    TimePoint send_time, const UplinkVoice& voice);
  void PublishDeparture(const Attachment& attachment);
  void PublishDeparture(const Attachment& attachment, const VerifiedPose& pose) const;
  SiteDelays EstimateLowestDelays(const Attachment& attachment) const;
  void UpdateListenerSettings(const Attachment& attachment);

  void HandleMessage(Attachment& attachment, const SignedState& message);
  void HandleMessage(Attachment& attachment, const SpeakerVolume& message);
  void HandleMessage(Attachment& attachment, const BlockChange& message);
  void HandleMessage(Attachment& attachment, const PreferencesComplete& message);
  void HandleMessage(Attachment& attachment, const ClientReport& message);
  void HandleMessage(Attachment& attachment, const HandoverOffer& message);
  void HandleMessage(Attachment& attachment, const Release& message);
  void HandleMessage(Attachment& attachment, const FailoverGapReport& message);
  void HandleMessage(Attachment& attachment, const OutageReport& message) const {
    outages_.ReportOutage(attachment, message);
  }

  MixerContext& context_;
  LeaseManager& leases_;
  Admission& admission_;
  const IngressSelector& ingress_selector_;
  PoseConfirmer& confirmer_;
  const OutageReporter& outages_;
  // Newest first. A client repeats its closing packet, and the repeats are not packet errors.
  std::array<std::optional<ConnectionId>, 32> closed_connections_;
};

}  // namespace localemix
