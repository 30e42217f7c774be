#pragma once

#include <deque>

#include "mixer/core/attachment_table.h"
#include "mixer/core/read_progress.h"
#include "mixer/core_exchange.h"

namespace localemix {

// Sends the frames and the evidence of channels to the listeners whose leases one core holds.
class ChannelSender {
 public:
  ChannelSender(const MixerClock& clock, const MixerView& view, const ReadProgress& reading,
                AttachmentTable& attachments, DatagramSink& sink, MixerCounters& counters)
      : clock_(clock),
        view_(view),
        reading_(reading),
        attachments_(attachments),
        sink_(sink),
        counters_(counters) {}

  // These three need `attachment.channels`. Its channels must not change while it is listed.
  // Repeats what the listener may have missed since it was last listed, here or elsewhere.
  void AddListener(Attachment& attachment);
  void RemoveListener(Attachment& attachment);
  void ReportRefusals(Attachment& attachment);

  void AddDeliveries(std::shared_ptr<const ChannelDeliveries> deliveries) {
    history_.push_back(std::move(deliveries));
    ++unsent_count_;
  }
  // Call after the listeners' states and leases have been updated.
  void SendDeliveries();

 private:
  using Channel = ChannelMember::Channel;

  // Calls `send(attachment, channel)` once for each listener who may hear `speaker` there.
  template <typename Function>
  void VisitListeners(const ChannelSpeaker& speaker, const ChannelIds& channel_ids,
                      const Function& send);
  bool IsSanctioned(const ChannelSpeaker& speaker) const;
  void RepeatDeliveries(Attachment& attachment, const ChannelDeliveries& deliveries,
                        bool includes_voices);
  void SendVoice(Attachment& attachment, Channel& channel, const ChannelVoice& voice);
  void SendRun(Attachment& attachment, const Channel& channel, const ChannelRun& run);
  void SendGap(Attachment& attachment, const ChannelGap& gap);
  void SendEvidence(Attachment& attachment, const ChannelEvidence& evidence);

  const MixerClock& clock_;
  const MixerView& view_;
  const ReadProgress& reading_;
  AttachmentTable& attachments_;
  DatagramSink& sink_;
  MixerCounters& counters_;
  absl::flat_hash_map<ChannelId, std::vector<Attachment*>> listeners_;
  // Of the last kChannelHistoryDuration. The last `unsent_count_` await SendDeliveries.
  std::deque<std::shared_ptr<const ChannelDeliveries>> history_;
  size_t unsent_count_ = 0;
  uint64_t sent_number_ = 0;
  bool has_unflushed_packets_ = false;
};

}  // namespace localemix
