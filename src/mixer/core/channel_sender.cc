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

void ApplySites(ChannelMember& member, const ChannelSites& sites) {
  if (auto* channel = member.SelectChannel({sites.channel_id})) channel->sites = sites.sites;
}

}  // namespace

void ChannelSender::AddListener(Attachment& attachment) {
  ChannelMember& member = *attachment.channels;
  if (std::exchange(member.is_listed, true)) return;
  for (const Channel& channel : member.channels)
    listeners_[channel.membership.channel_id].push_back(&attachment);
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
}

void ChannelSender::RemoveListener(Attachment& attachment) {
  ChannelMember& member = *attachment.channels;
  if (!std::exchange(member.is_listed, false)) return;
  member.delivery_number = sent_number_;
  for (const Channel& channel : member.channels) {
    const auto entry = listeners_.find(channel.membership.channel_id);
    std::erase(entry->second, &attachment);
    if (entry->second.empty()) listeners_.erase(entry);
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

void ChannelSender::SendDeliveries() {
  for (; unsent_count_ > 0; --unsent_count_) {
    const ChannelDeliveries& deliveries = *history_[history_.size() - unsent_count_];
    sent_number_ = deliveries.number;
    for (const ChannelVoice& voice : deliveries.voices) {
      VisitListeners(voice.speaker, voice.channel_ids, [&](Attachment& listener, Channel& channel) {
        SendVoice(listener, channel, voice);
      });
    }
    for (const ChannelRun& run : deliveries.runs) {
      VisitListeners(run.speaker, run.channel_ids, [&](Attachment& listener, Channel& channel) {
        SendRun(listener, channel, run);
      });
    }
    for (const ChannelGap& gap : deliveries.gaps) {
      const auto entry = listeners_.find(gap.channel_id);
      if (entry == listeners_.end()) continue;
      for (Attachment* listener : entry->second) SendGap(*listener, gap);
    }
    for (const ChannelSites& sites : deliveries.sites) {
      const auto entry = listeners_.find(sites.channel_id);
      if (entry == listeners_.end()) continue;
      for (Attachment* listener : entry->second) ApplySites(*listener->channels, sites);
    }
  }
  if (std::exchange(has_unflushed_packets_, false)) sink_.Flush();
  while (!history_.empty() && history_.front()->time < clock_.now - kChannelHistoryDuration)
    history_.pop_front();
}

template <typename Function>
void ChannelSender::VisitListeners(const ChannelSpeaker& speaker, const ChannelIds& channel_ids,
                                   const Function& send) {
  for (const ChannelId channel_id : channel_ids) {
    const auto entry = listeners_.find(channel_id);
    if (entry == listeners_.end() || IsSanctioned(speaker)) continue;
    for (Attachment* listener : entry->second) {
      Channel& channel = *listener->channels->SelectChannel(channel_ids);
      if (channel.membership.channel_id == channel_id && MayHearSpeaker(*listener, speaker))
        send(*listener, channel);
    }
  }
}

// The speaker's mixer enforces sanctions too, but its map is old after a pause.
bool ChannelSender::IsSanctioned(const ChannelSpeaker& speaker) const {
  return view_.IsSanctioned(speaker.player_id, speaker.issued_at);
}

void ChannelSender::RepeatDeliveries(Attachment& attachment, const ChannelDeliveries& deliveries,
                                     bool includes_voices) {
  ChannelMember& member = *attachment.channels;
  const auto select_channel = [&](const auto& entry) -> Channel* {
    Channel* channel = member.SelectChannel(entry.channel_ids);
    return channel != nullptr && MayHearSpeaker(attachment, entry.speaker) &&
                   !IsSanctioned(entry.speaker)
               ? channel
               : nullptr;
  };
  for (const ChannelVoice& voice :
       std::span(deliveries.voices).first(includes_voices ? deliveries.voices.size() : 0)) {
    if (Channel* channel = select_channel(voice)) SendVoice(attachment, *channel, voice);
  }
  for (const ChannelRun& run : deliveries.runs) {
    if (const Channel* channel = select_channel(run)) SendRun(attachment, *channel, run);
  }
  for (const ChannelGap& gap : deliveries.gaps) {
    if (member.SelectChannel({gap.channel_id}) != nullptr) SendGap(attachment, gap);
  }
  for (const ChannelSites& sites : deliveries.sites) ApplySites(member, sites);
}

void ChannelSender::SendVoice(Attachment& attachment, Channel& channel, const ChannelVoice& voice) {
  const TimePoint now = clock_.now;
  const EmissionState& emission = attachment.emission;
  if (!emission.is_mixing || !emission.lease.CanEmit(now) ||
      emission.token != emission.lease.GetToken() || reading_.MayHaveUnreadEviction() ||
      voice.GetCaptureTime() < channel.start_time || now > voice.unqueued_arrival + kMaxMixerWait)
    return;
  ChannelMember& member = *attachment.channels;
  if (!member.voices.AdmitFrame(now, voice.speaker.player_id, channel.membership.is_stage)) {
    const TimeInterval captures{voice.GetCaptureTime(), voice.GetCaptureTime()};
    channel.unreported_refusals = channel.unreported_refusals.value_or(captures).Unite(captures);
    member.refusal_report_time = std::min(member.refusal_report_time, now + kRefusalReportDelay);
    return attachments_.ScheduleService(attachment, member.refusal_report_time);
  }
  const ChannelFrame frame{emission.token,
                           now,
                           channel.membership.channel_id,
                           voice.speaker.player_id,
                           voice.speaker.stream_id,
                           voice.sequence,
                           voice.spurt_index,
                           now - voice.GetCaptureTime(),
                           now - voice.unqueued_arrival,
                           voice.lead,
                           voice.payload};
  DatagramBuffer body;
  DatagramBuffer buffer;
  const ByteView datagram = attachment.link.GetChannel().SealPacket(
      PacketType::kChannelFrame, SerializeTo(frame, body).value(), buffer);
  sink_.SendBefore(attachment.link.GetAddress(), datagram,
                   std::min(emission.lease.GetExpiry(), now + kMaxEmissionDelay));
  has_unflushed_packets_ = true;
  ++counters_.sent_client_packets;
  counters_.sent_client_bytes += datagram.size();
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
