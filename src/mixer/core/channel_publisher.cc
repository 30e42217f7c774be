#include "mixer/core/channel_publisher.h"

#include <algorithm>

namespace localemix {
namespace {

// A frame waits for a microphone block of up to 1 s, and the client adds a margin to that.
constexpr Duration kMaxChannelVoiceAge = 1500ms;
// Two of the longest intervals between a client's packets.
constexpr Duration kChannelUplinkTimeout = 500ms;

// The channels in which the player may speak now. With `requested_ids`, only those of them.
ChannelIds ListSpeakableChannels(const Attachment& attachment, const ChannelIds* requested_ids) {
  ChannelIds channel_ids;
  if (!attachment.channels || !attachment.IsAudible()) return channel_ids;
  for (const ChannelMembership& membership : attachment.state.channels) {
    if (membership.may_speak &&
        (requested_ids == nullptr || std::ranges::count(*requested_ids, membership.channel_id) > 0))
      channel_ids.push_back(membership.channel_id);
  }
  return channel_ids;
}

ChannelSpeaker DescribeChannelSpeaker(Attachment& attachment) {
  const SharedBlockList& blocked = attachment.preferences.MergeBlocks(attachment.state.blocked);
  return {attachment.identity.player_id, ComputeStreamId(attachment.login),
          attachment.identity.issued_at, blocked ? blocked->digest : 0, blocked};
}

}  // namespace

void ChannelPublisher::PublishVoice(TimePoint arrival, Attachment& attachment, TimePoint send_time,
                                    const UplinkVoice& voice) {
  const ChannelAddress& address = *voice.address;
  const ChannelIds channel_ids = ListSpeakableChannels(attachment, &address.channel_ids);
  if (channel_ids.empty()) return;
  const ClockSync& clock = attachment.link.GetClock();
  const TimePoint unqueued_arrival =
      std::min(arrival, clock.GetUnqueuedArrival(clock.ToRemoteTime(send_time)));
  const auto compute_lead = [&](Duration delay) {
    return ToCompactDelay(send_time + delay - unqueued_arrival);
  };
  const PublishedVoice published{
      {.speaker = DescribeChannelSpeaker(attachment),
       .channel_ids = channel_ids,
       .sequence = voice.sequence,
       .spurt_index = address.spurt_index,
       .unqueued_arrival = unqueued_arrival,
       .age =
           unqueued_arrival - send_time + std::clamp<Duration>(voice.age, 0s, kMaxChannelVoiceAge),
       .lead = {compute_lead(attachment.uplink.delay.GetRequiredDelay()),
                compute_lead(attachment.uplink.delay.GetPreferredDelay())}},
      voice.destinations};
  if (address.spurt_index > 0) {
    PublishedVoice previous = published;
    --previous.voice.sequence;
    if (address.spurt_index < UINT8_MAX) --previous.voice.spurt_index;
    previous.voice.unqueued_arrival -= kFrameDuration;
    PublishFrame(attachment, previous, voice.previous_payload, address.is_proximity);
  }
  PublishedVoice current = published;
  PublishFrame(attachment, current, voice.payload, address.is_proximity);
}

void ChannelPublisher::PublishFrame(Attachment& attachment, PublishedVoice& published,
                                    ByteView payload, bool is_proximity) {
  if (payload.empty() || payload.size() > kMaxVoicePayloadSize) return;
  ChannelMember& member = *attachment.channels;
  ChannelVoice& voice = published.voice;
  auto& recent_sequence = member.recent_sequences[voice.sequence % member.recent_sequences.size()];
  if (std::exchange(recent_sequence, voice.sequence) == voice.sequence) return;
  if (!member.voice_limiter.AdmitEvent(clock_.now)) {
    ++counters_.rate_limited_packets;
    return;
  }
  if (attachment.state.is_recorded && !is_proximity) {
    const VerifiedPose& pose = attachment.GetPose();
    requests_.AddRequest(RecordedFrame{voice.speaker.player_id, voice.speaker.stream_id,
                                       voice.sequence, voice.spurt_index, voice.GetCaptureTime(),
                                       pose.instance, pose.pose.position,
                                       Bytes(payload.begin(), payload.end())});
  }
  voice.payload.assign(payload.begin(), payload.end());
  requests_.AddRequest(std::make_unique<ChannelRequest>(std::move(published)));
}

void ChannelPublisher::PublishRun(Attachment& attachment, const SpokenRun& run) {
  const ChannelIds channel_ids = ListSpeakableChannels(attachment, &run.channel_ids);
  // A former lease holder's runs are repeated to its successor.
  if (channel_ids.empty() || attachment.role != AttachmentRole::kListener) return;
  if (!attachment.channels->run_limiter.AdmitEvent(clock_.now)) {
    ++counters_.rate_limited_packets;
    return;
  }
  FrameRun frames = run.frames;
  frames.time_error = 0us;
  frames.ConvertTimes(attachment.link.GetClock());
  for (TimePoint* time : {&frames.captures.start, &frames.captures.end})
    *time = std::clamp(*time, clock_.now - OutageReport::kMaxAge, clock_.now);
  requests_.AddRequest(std::make_unique<ChannelRequest>(
      ChannelRun{DescribeChannelSpeaker(attachment), channel_ids, frames}));
}

void ChannelPublisher::CheckUplink(Attachment& attachment) {
  ChannelMember& member = *attachment.channels;
  const ClockSync& clock = attachment.link.GetClock();
  // The next lease holder gets the runs from the client.
  if (clock_.now <= std::max(clock.GetNewestArrival(), member.gap_end) + kChannelUplinkTimeout ||
      attachment.role != AttachmentRole::kListener || attachment.lease_holder != view_.self.id ||
      attachment.uplink.holder_change_stamp > attachment.uplink.pose_stamp)
    return;
  const TimePoint start = std::max(std::exchange(member.gap_end, clock_.now),
                                   clock.ToLocalTime(clock.GetNewestStamp()) - kMaxRunDelay);
  const ChannelIds channel_ids = ListSpeakableChannels(attachment, nullptr);
  // A listener with several of them gets a notice for each.
  for (const ChannelId channel_id : channel_ids) {
    requests_.AddRequest(std::make_unique<ChannelRequest>(ChannelRun{
        DescribeChannelSpeaker(attachment), {channel_id}, {.captures = {start, clock_.now}}}));
  }
}

}  // namespace localemix
