#include "client/channels/channel_receiver.h"

#include <algorithm>

namespace localemix {
namespace {

// More than can start while a duplicate of a frame may arrive.
constexpr size_t kMaxVoiceCount = 8 * kMaxChannelVoices;
// The last frames of a run may still wait for a predecessor, and its refusal may still be unsent.
constexpr Duration kCheckDelay = 400ms;

void AddReportedTime(IntervalSet& times, TimeInterval captures) {
  constexpr ptrdiff_t kMaxIntervalCount = 64;
  times.AddInterval(captures);
  times.KeepLatest(kMaxIntervalCount);
}

}  // namespace

void ChannelReceiver::SetMemberships(TimePoint now, const ChannelMemberships& memberships) {
  std::erase_if(channels_, [&](const Channel& channel) {
    return std::ranges::count(memberships, channel.id, &ChannelMembership::channel_id) == 0;
  });
  for (const ChannelMembership& membership : memberships) {
    if (std::ranges::count(channels_, membership.channel_id, &Channel::id) == 0)
      channels_.push_back({membership.channel_id, now});
  }
  observer_.OnMembershipChange(memberships);
}

void ChannelReceiver::ReceiveFrame(uint32_t voice_tag, const ReceivedChannelFrame& frame) {
  ChannelVoiceBuffer* voice = FindVoice(voice_tag);
  if (voice == nullptr) {
    if (voices_.size() == kMaxVoiceCount)
      voices_.erase(
          std::ranges::min_element(voices_, {}, &ChannelVoiceBuffer::GetNewestCaptureTime));
    voice = &voices_.emplace_back(frame.output.speaker_id, voice_tag, observer_);
  }
  for (ChannelVoiceBuffer& other : voices_) {
    if (&other == voice || other.GetSpeakerId() != frame.output.speaker_id) continue;
    if (frame.output.capture_time <= other.GetNewestCaptureTime()) return;
    voice->FollowBuffer(other);
  }
  voice->InsertFrame(frame);
  play_time_ = kDistantPast;
}

void ChannelReceiver::ReceiveEvidence(TimePoint now, const ChannelEvidence& evidence) {
  if (evidence.frames.frame_mask == 0) return CheckEvidence(evidence);
  pending_evidence_.emplace_back(now + kCheckDelay, evidence);
}

void ChannelReceiver::ReportUncertainTime(TimeInterval captures) {
  for (Channel& channel : channels_)
    ReportTime(channel, captures, ChannelNoticeReason::kIncomplete);
}

TimePoint ChannelReceiver::Poll(TimePoint now) {
  if (now >= play_time_) {
    play_time_ = kDistantFuture;
    for (ChannelVoiceBuffer& voice : voices_)
      play_time_ = std::min(play_time_, voice.PlayDueFrames(now));
  }
  // The client's keepalives poll often enough for these.
  for (; !pending_evidence_.empty() && now >= pending_evidence_.front().first;
       pending_evidence_.pop_front())
    CheckEvidence(pending_evidence_.front().second);
  return play_time_;
}

ChannelVoiceBuffer* ChannelReceiver::FindVoice(uint32_t voice_tag) {
  const auto voice = std::ranges::find(voices_, voice_tag, &ChannelVoiceBuffer::GetVoiceTag);
  return voice != voices_.end() ? &*voice : nullptr;
}

void ChannelReceiver::CheckEvidence(const ChannelEvidence& evidence) {
  const auto& [channel_id, voice_tag, frames, is_refused] = evidence;
  const auto channel = std::ranges::find(channels_, channel_id, &Channel::id);
  if (channel == channels_.end()) return;
  // Consecutive refusals must touch, and are otherwise exact.
  const Duration margin = is_refused ? kFrameDuration : frames.time_error + kNoticeTimeTolerance;
  if (frames.frame_mask == 0) {
    return ReportTime(
        *channel, {frames.captures.start - margin, frames.captures.end + margin},
        is_refused ? ChannelNoticeReason::kChannelFull : ChannelNoticeReason::kIncomplete);
  }
  const ChannelVoiceBuffer* voice = FindVoice(voice_tag);
  const auto last_index = static_cast<int>(std::bit_width(frames.frame_mask)) - 1;
  const Duration step = (frames.captures.end - frames.captures.start) / std::max(last_index, 1);
  std::optional<TimeInterval> missing;
  for (int index = 0; index <= last_index; ++index) {
    const TimePoint time = frames.captures.start + step * index;
    if ((frames.frame_mask >> index & 1) == 0 || time < channel->start_time ||
        (voice != nullptr && voice->HasPlayed(frames.first_sequence + index)) ||
        channel->reported_times.ContainsInterval(
            {time - kNoticeTimeTolerance / 2, time + kNoticeTimeTolerance / 2}))
      continue;
    const TimeInterval captures{time - margin, time + margin};
    if (missing && !missing->Overlaps({time - margin - kFrameDuration, time}))
      ReportTime(*channel, *std::exchange(missing, std::nullopt), ChannelNoticeReason::kIncomplete);
    missing = missing.value_or(captures).Unite(captures);
  }
  if (missing) ReportTime(*channel, *missing, ChannelNoticeReason::kIncomplete);
}

void ChannelReceiver::ReportTime(Channel& channel, TimeInterval captures,
                                 ChannelNoticeReason reason) {
  captures.start = std::max(captures.start, channel.start_time);
  if (captures.start >= captures.end) return;
  const bool is_refusal = reason == ChannelNoticeReason::kChannelFull;
  const IntervalSet& known_times = is_refusal ? channel.refused_times : channel.reported_times;
  for (const TimeInterval part : known_times.ListUncoveredParts(captures))
    observer_.OnChannelNotice({reason, channel.id, part.start, part.end});
  AddReportedTime(channel.reported_times, captures);
  if (is_refusal) AddReportedTime(channel.refused_times, captures);
}

}  // namespace localemix
