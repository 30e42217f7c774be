#include "mixer/core/channel_sender.h"

#include <algorithm>

namespace localemix {
namespace {

// A release takes the route from the predecessor, which a frame may have taken the other way.
constexpr Duration kHandoverBacklog = 2 * kDelayBudget;
constexpr Duration kRefusalReportDelay = 200ms;

bool MayHearSpeaker(const Attachment& attachment, const ChannelSpeaker& speaker) {
  const PlayerId listener_id = attachment.identity.player_id;
  return speaker.player_id != listener_id &&
         !(attachment.silenced && attachment.silenced->ContainsPlayer(speaker.player_id)) &&
         !(speaker.blocked && speaker.blocked->ContainsPlayer(listener_id));
}

bool IsAddressed(const ChannelMember::Channel& channel, const ChannelIds& channel_ids) {
  return std::ranges::count(channel_ids, channel.membership.channel_id) > 0;
}

// The one channel on which the listener hears `voice`. Null if it may not.
ChannelMember::Channel* SelectAudibleChannel(Attachment& attachment, const ChannelVoice& voice) {
  if (!MayHearSpeaker(attachment, voice.speaker)) return nullptr;
  for (ChannelMember::Channel& channel : attachment.channels->channels) {
    if (IsAddressed(channel, voice.channel_ids) && channel.start_time <= voice.GetCaptureTime())
      return &channel;
  }
  return nullptr;
}

void ApplySites(ChannelMember& member, const ChannelSites& sites) {
  if (auto* channel = member.SelectChannel({sites.channel_id})) channel->sites = sites.sites;
}

}  // namespace

void ChannelSender::AddListener(Attachment& attachment) {
  ChannelMember& member = *attachment.channels;
  if (std::exchange(member.is_listed, true)) return;
  for (const Channel& channel : member.channels)
    audiences_[channel.membership.channel_id].listeners.push_back(&attachment);
  const EmissionState& emission = attachment.emission;
  // The frames of a failover's interruption would delay the live ones.
  const bool is_continuation =
      std::exchange(member.fencing_token, emission.token) == emission.token ||
      emission.resume_token == emission.token;
  const auto sent_end = history_.end() - static_cast<ptrdiff_t>(unsent_count_);
  const auto first = std::partition_point(history_.begin(), sent_end, [&](const auto& deliveries) {
    return deliveries->number <= member.delivery_number;
  });
  for (auto entry = first; entry != sent_end; ++entry) {
    RepeatDeliveries(attachment, **entry,
                     is_continuation && (*entry)->time >= clock_.now - kHandoverBacklog);
  }
  SendPacket(attachment);
}

void ChannelSender::RemoveListener(Attachment& attachment) {
  ChannelMember& member = *attachment.channels;
  if (!std::exchange(member.is_listed, false)) return;
  member.delivery_number = sent_number_;
  for (const Channel& channel : member.channels) {
    const auto entry = audiences_.find(channel.membership.channel_id);
    auto& [listeners, bundler] = entry->second;
    for (const VoiceBundler::Entry& unsent : bundler.GetEntries())
      member.delivery_number = std::min(member.delivery_number, unsent.delivery_number - 1);
    std::erase(listeners, &attachment);
    if (listeners.empty()) audiences_.erase(entry);
  }
  ReportRefusals(attachment);
}

void ChannelSender::ReportRefusals(Attachment& attachment) {
  ChannelMember& member = *attachment.channels;
  if (std::exchange(member.refusal_report_time, kDistantFuture) == kDistantFuture) return;
  for (Channel& channel : member.channels) {
    const auto captures = std::exchange(channel.unreported_refusals, std::nullopt);
    if (!captures) continue;
    TimeInterval& reported = channel.reported_refusals;
    reported = captures->start <= reported.end + 3 * kFrameDuration / 2 ? reported.Unite(*captures)
                                                                        : *captures;
    SendEvidence(attachment, {.channel_id = channel.membership.channel_id,
                              .frames = {.captures = *captures},
                              .is_refused = true});
  }
}

TimePoint ChannelSender::SendDeliveries() {
  for (; unsent_count_ > 0; --unsent_count_)
    DistributeDeliveries(*history_[history_.size() - unsent_count_]);
  TimePoint next_time = kDistantFuture;
  std::erase_if(bundling_channels_, [&](ChannelId channel_id) {
    const auto entry = audiences_.find(channel_id);
    if (entry == audiences_.end()) return true;
    const VoiceBundler& bundler = entry->second.bundler;
    if (clock_.now >= bundler.GetSendTime()) SendBundle(channel_id, entry->second);
    next_time = std::min(next_time, bundler.GetSendTime());
    return bundler.GetEntries().empty();
  });
  if (std::exchange(has_unflushed_packets_, false)) sink_.Flush();
  const TimePoint min_time = clock_.now - kChannelHistoryDuration;
  while (!history_.empty() && history_.front()->time < min_time) history_.pop_front();
  return next_time;
}

std::span<Attachment* const> ChannelSender::FindListeners(ChannelId channel_id) const {
  const auto entry = audiences_.find(channel_id);
  return entry != audiences_.end() ? entry->second.listeners : std::span<Attachment* const>();
}

// The speaker's mixer enforces sanctions too, but its map is old after a pause.
bool ChannelSender::IsSanctioned(const ChannelSpeaker& speaker) const {
  return view_.IsSanctioned(speaker.player_id, speaker.issued_at);
}

void ChannelSender::DistributeDeliveries(const ChannelDeliveries& deliveries) {
  sent_number_ = deliveries.number;
  // After a stall they are too old to be played, and would leave `history_` before their bundler.
  const bool has_recent_voices = clock_.now <= deliveries.time + kMaxMixerWait;
  for (const ChannelVoice& voice : deliveries.voices) {
    for (const ChannelId channel_id : voice.channel_ids) {
      const auto entry = audiences_.find(channel_id);
      if (entry == audiences_.end() || !has_recent_voices || IsSanctioned(voice.speaker)) continue;
      auto& [listeners, bundler] = entry->second;
      if (bundler.GetEntries().empty()) bundling_channels_.push_back(channel_id);
      bundler.AddVoice(clock_.now, voice, deliveries.number, listeners.size());
    }
  }
  // A run counts for each shared channel, because the listener may join or leave some of them.
  for (const ChannelRun& run : deliveries.runs) {
    for (const ChannelId channel_id : run.channel_ids) {
      for (Attachment* listener : FindListeners(channel_id)) {
        if (MayHearSpeaker(*listener, run.speaker) && !IsSanctioned(run.speaker))
          SendRun(*listener, *listener->channels->SelectChannel({channel_id}), run);
      }
    }
  }
  for (const ChannelGap& gap : deliveries.gaps) {
    for (Attachment* listener : FindListeners(gap.channel_id)) SendGap(*listener, gap);
  }
  for (const ChannelSites& sites : deliveries.sites) {
    for (Attachment* listener : FindListeners(sites.channel_id))
      ApplySites(*listener->channels, sites);
  }
}

void ChannelSender::RepeatDeliveries(Attachment& attachment, const ChannelDeliveries& deliveries,
                                     bool includes_voices) {
  ChannelMember& member = *attachment.channels;
  for (const ChannelVoice& voice :
       std::span(deliveries.voices).first(includes_voices ? deliveries.voices.size() : 0)) {
    Channel* channel = SelectAudibleChannel(attachment, voice);
    if (channel != nullptr && !IsSanctioned(voice.speaker))
      QueueVoice(attachment, *channel, {&voice});
  }
  for (const ChannelRun& run : deliveries.runs) {
    for (const Channel& channel : member.channels) {
      if (IsAddressed(channel, run.channel_ids) && MayHearSpeaker(attachment, run.speaker) &&
          !IsSanctioned(run.speaker))
        SendRun(attachment, channel, run);
    }
  }
  for (const ChannelGap& gap : deliveries.gaps) {
    if (member.SelectChannel({gap.channel_id}) != nullptr) SendGap(attachment, gap);
  }
  for (const ChannelSites& sites : deliveries.sites) ApplySites(member, sites);
}

void ChannelSender::SendBundle(ChannelId channel_id, Audience& audience) {
  for (Attachment* listener : audience.listeners) {
    for (const VoiceBundler::Entry& entry : audience.bundler.GetEntries()) {
      Channel* channel = SelectAudibleChannel(*listener, *entry.voice);
      if (channel != nullptr && channel->membership.channel_id == channel_id)
        QueueVoice(*listener, *channel, entry);
    }
    SendPacket(*listener);
  }
  audience.bundler.ClearEntries();
}

void ChannelSender::QueueVoice(Attachment& attachment, Channel& channel,
                               const VoiceBundler::Entry& entry) {
  const TimePoint now = clock_.now;
  const ChannelVoice& voice = *entry.voice;
  if (now > voice.unqueued_arrival + kMaxMixerWait) return;
  ChannelMember& member = *attachment.channels;
  if (!member.voices.AdmitFrame(now, voice.speaker.player_id, channel.membership.is_stage)) {
    const TimeInterval captures{voice.GetCaptureTime(), voice.GetCaptureTime()};
    for (Channel& shared : member.channels) {
      if (IsAddressed(shared, voice.channel_ids))
        shared.unreported_refusals = shared.unreported_refusals.value_or(captures).Unite(captures);
    }
    member.refusal_report_time = std::min(member.refusal_report_time, now + kRefusalReportDelay);
    return attachments_.ScheduleService(attachment, member.refusal_report_time);
  }
  UplinkLead lead = voice.lead;
  if (entry.wait_start) {
    // The wait changes with the first speaker.
    lead.required += ToCompactDelay(now - *entry.wait_start);
    lead.preferred += ToCompactDelay(VoiceBundler::kMaxWait);
  }
  if (packet_.frames.full()) SendPacket(attachment);
  packet_.frames.push_back({channel.membership.channel_id, voice.speaker.player_id,
                            voice.speaker.stream_id, voice.sequence, voice.spurt_index,
                            now - voice.GetCaptureTime(), now - voice.unqueued_arrival, lead,
                            voice.payload});
}

void ChannelSender::SendPacket(Attachment& attachment) {
  const EmissionState& emission = attachment.emission;
  if (!packet_.frames.empty() && emission.is_mixing && emission.lease.CanEmit(clock_.now) &&
      emission.token == emission.lease.GetToken() && !reading_.MayHaveUnreadEviction()) {
    packet_.fencing_token = emission.token;
    packet_.stamp = clock_.now;
    DatagramBuffer body;
    DatagramBuffer buffer;
    const ByteView datagram = attachment.link.GetChannel().SealPacket(
        PacketType::kChannelFrame, SerializeTo(packet_, body).value(), buffer);
    sink_.SendBefore(attachment.link.GetAddress(), datagram,
                     std::min(emission.lease.GetExpiry(), clock_.now + kMaxEmissionDelay));
    has_unflushed_packets_ = true;
    ++counters_.sent_client_packets;
    counters_.sent_client_bytes += datagram.size();
  }
  packet_.frames.clear();
}

void ChannelSender::SendRun(Attachment& attachment, const Channel& channel, const ChannelRun& run) {
  ReportRefusals(attachment);
  const TimeInterval& captures = run.frames.captures;
  if (channel.reported_refusals.start <= captures.start &&
      captures.end <= channel.reported_refusals.end)
    return;
  SendEvidence(attachment,
               {channel.membership.channel_id,
                ComputeVoiceTag(run.speaker.player_id, run.speaker.stream_id), run.frames});
}

void ChannelSender::SendGap(Attachment& attachment, const ChannelGap& gap) {
  SendEvidence(attachment, {.channel_id = gap.channel_id,
                            .frames = {.captures = gap.captures},
                            .is_refused = gap.is_refused});
}

// It waits for the next keepalive or mix.
void ChannelSender::SendEvidence(Attachment& attachment, const ChannelEvidence& evidence) {
  attachment.link.QueueMessage(evidence);
}

}  // namespace localemix
