#pragma once

#include <deque>

#include "channels/voice_bundler.h"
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
  // Call after the listeners' states and leases have been updated. Returns when it is next needed.
  TimePoint SendDeliveries();

 private:
  using Channel = ChannelMember::Channel;

  struct Audience {
    std::vector<Attachment*> listeners;
    VoiceBundler bundler;
  };

  std::span<Attachment* const> FindListeners(ChannelId channel_id) const;
  bool IsSanctioned(const ChannelSpeaker& speaker) const;
  void DistributeDeliveries(const ChannelDeliveries& deliveries);
  void RepeatDeliveries(Attachment& attachment, const ChannelDeliveries& deliveries,
                        bool includes_voices);
  void SendBundle(ChannelId channel_id, Audience& audience);
  // SendPacket must follow before any call for another listener.
  void QueueVoice(Attachment& attachment, Channel& channel, const VoiceBundler::Entry& entry);
  void SendPacket(Attachment& attachment);
  void SendRun(Attachment& attachment, const Channel& channel, const ChannelRun& run);
  void SendGap(Attachment& attachment, const ChannelGap& gap);
  void SendEvidence(Attachment& attachment, const ChannelEvidence& evidence);

  const MixerClock& clock_;
  const MixerView& view_;
  const ReadProgress& reading_;
  AttachmentTable& attachments_;
  DatagramSink& sink_;
  MixerCounters& counters_;
  absl::flat_hash_map<ChannelId, Audience> audiences_;
  std::vector<ChannelId> bundling_channels_;  // Those whose bundlers may have entries.
  ChannelPacket packet_;
  // Of the last kChannelHistoryDuration. The last `unsent_count_` await SendDeliveries.
  std::deque<std::shared_ptr<const ChannelDeliveries>> history_;
  size_t unsent_count_ = 0;
  uint64_t sent_number_ = 0;
  bool has_unflushed_packets_ = false;
};

}  // namespace localemix
