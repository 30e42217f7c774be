#pragma once

#include "mixer/core/channel_publisher.h"
#include "mixer/core/channel_sender.h"

namespace localemix {

// The channels of one core. It follows each attachment's memberships, role and lease.
class ChannelService {
 public:
  ChannelService(const MixerClock& clock, const MixerView& view, const ReadProgress& reading,
                 AttachmentTable& attachments, RequestQueue& requests, DatagramSink& sink,
                 MixerCounters& counters)
      : clock_(clock),
        requests_(requests),
        publisher_(clock, view, requests, counters),
        sender_(clock, view, reading, attachments, sink, counters) {}

  // Call in each service, and so after a change of the signed state, the role or `is_mixing`.
  void UpdateAttachment(Attachment& attachment) {
    if (attachment.channels || !attachment.state.channels.empty()) UpdateMember(attachment);
  }
  // Call before the attachment leaves this core.
  void DetachAttachment(Attachment& attachment);
  // Whether the successor's subscriptions, which its readiness does not cover, may be incomplete.
  static bool DelaysRelease(TimePoint now, const Attachment& attachment);

  ChannelPublisher& GetPublisher() { return publisher_; }
  ChannelSender& GetSender() { return sender_; }

 private:
  void UpdateMember(Attachment& attachment);
  void UpdateChannels(Attachment& attachment, ChannelRoles speaker_roles);

  const MixerClock& clock_;
  RequestQueue& requests_;
  ChannelPublisher publisher_;
  ChannelSender sender_;
};

}  // namespace localemix
