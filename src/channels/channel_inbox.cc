#include "channels/channel_inbox.h"

#include "routing/block_list_message.h"

namespace localemix {

void ChannelInbox::AddVoice(TimePoint now, ChannelVoice voice) {
  if (now > voice.unqueued_arrival + kMaxMixerWait) return;
  if (!AttachBlockList(voice.speaker)) {
    if (waiting_voices_.size() < kBlockListConfig.max_waiting_frames)
      waiting_voices_.emplace_back(now + kBlockListConfig.max_reordering, std::move(voice));
    return;
  }
  if (!AcceptFrame(now, voice)) return;
  const ChannelId* end =
      std::remove_if(voice.channel_ids.begin(), voice.channel_ids.end(),
                     [&](ChannelId channel_id) { return !AdmitVoice(now, channel_id, voice); });
  voice.channel_ids.resize(end - voice.channel_ids.begin());
  if (!voice.channel_ids.empty()) deliveries_.voices.push_back(std::move(voice));
}

void ChannelInbox::AddRun(TimePoint now, ChannelRun run) {
  if (AttachBlockList(run.speaker)) return deliveries_.runs.push_back(std::move(run));
  waiting_runs_.emplace_back(now + kBlockListConfig.max_watermark_wait, std::move(run));
}

void ChannelInbox::FinishInterval(TimePoint now) {
  absl::erase_if(streams_, [&](const auto& entry) {
    return now > entry.second.arrival + kMaxFrameWait + kDelayBudget;
  });
  std::vector<ChannelGap>& gaps = deliveries_.gaps;
  const size_t previous_count = gaps.size();
  for (auto& [channel_id, channel] : channels_) {
    if (const auto captures = std::exchange(channel.refused_captures, std::nullopt))
      gaps.push_back({channel_id, *captures, /*is_refused=*/true});
  }
  std::ranges::sort(std::span(gaps).subspan(previous_count), {}, &ChannelGap::channel_id);
  absl::erase_if(channels_, [&](const auto& entry) { return entry.second.slots.IsIdle(now); });
}

std::shared_ptr<const ChannelDeliveries> ChannelInbox::TakeDeliveries(TimePoint now) {
  RetryWaitingEntries(now);
  if (deliveries_.voices.empty() && deliveries_.runs.empty() && deliveries_.gaps.empty() &&
      deliveries_.sites.empty())
    return nullptr;
  deliveries_.number = ++delivery_count_;
  deliveries_.time = now;
  return std::make_shared<const ChannelDeliveries>(std::exchange(deliveries_, {}));
}

bool ChannelInbox::AcceptFrame(TimePoint now, const ChannelVoice& voice) {
  constexpr uint64_t kFirstCycle = uint64_t{1} << 62;
  Stream& stream = streams_
                       .try_emplace({voice.speaker.player_id, voice.speaker.stream_id},
                                    Stream{kFirstCycle + voice.sequence})
                       .first->second;
  stream.sequence += SubtractSequences(voice.sequence, static_cast<uint32_t>(stream.sequence));
  stream.arrival = now;
  return stream.sequences.AcceptNumber(stream.sequence) && stream.limiter.AdmitEvent(now);
}

bool ChannelInbox::AdmitVoice(TimePoint now, ChannelId channel_id, const ChannelVoice& voice) {
  ActiveChannel& channel = channels_[channel_id];
  if (channel.slots.AdmitFrame(now, voice.speaker.player_id)) return true;
  const TimeInterval captures{voice.GetCaptureTime(), voice.GetCaptureTime()};
  channel.refused_captures = channel.refused_captures.value_or(captures).Unite(captures);
  return false;
}

bool ChannelInbox::AttachBlockList(ChannelSpeaker& speaker) const {
  if (speaker.block_list_digest == 0 || speaker.blocked) return true;
  speaker.blocked = find_block_list_(speaker.player_id, speaker.block_list_digest);
  return speaker.blocked != nullptr;
}

void ChannelInbox::RetryWaitingEntries(TimePoint now) {
  std::erase_if(waiting_voices_, [&](auto& entry) {
    if (!AttachBlockList(entry.second.speaker)) return now >= entry.first;
    AddVoice(now, entry.second);
    return true;
  });
  // Without its list, a run gives a blocked listener a notice, which names nobody.
  std::erase_if(waiting_runs_, [&](auto& entry) {
    if (!AttachBlockList(entry.second.speaker) && now < entry.first) return false;
    deliveries_.runs.push_back(entry.second);
    return true;
  });
}

}  // namespace localemix
