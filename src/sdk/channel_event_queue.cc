#include "sdk/channel_event_queue.h"

#include <algorithm>
#include <cmath>

#include "base/text.h"
#include "sdk/event_queue.h"

namespace localemix {
namespace {

// Bridges lost frames, and the pauses between words.
constexpr Duration kSpeechTimeout = 200ms;

}  // namespace

void ChannelEventQueue::SetMemberships(const ChannelMemberships& memberships) {
  for (const ChannelMembership& former : memberships_) {
    if (std::ranges::count(memberships, former.channel_id, &ChannelMembership::channel_id) == 0)
      AppendEvent(LOCALEMIX_CHANNEL_LEFT, former.channel_id);
  }
  for (const ChannelMembership& membership : memberships) {
    if (std::ranges::count(memberships_, membership) > 0) continue;
    localemix_channel_event& event = AppendEvent(LOCALEMIX_CHANNEL_JOINED, membership.channel_id);
    event.may_speak = membership.may_speak;
    event.is_stage = membership.is_stage;
  }
  memberships_ = memberships;
}

void ChannelEventQueue::ObserveFrame(const ScheduledChannelFrame& frame) {
  ExpireSpeakers(frame.capture_time);
  for (Speaker& speaker : speakers_) {
    if (speaker.channel_id != frame.channel_id || speaker.id != frame.speaker_id) continue;
    speaker.play_time = frame.play_time;
    return;
  }
  speakers_.push_back({frame.channel_id, frame.speaker_id, frame.play_time});
  AppendEvent(LOCALEMIX_CHANNEL_SPEAKER_STARTED, frame.channel_id, frame.speaker_id).delay_ms =
      static_cast<float>(ToMilliseconds(frame.play_time + kCodecLookAhead - frame.capture_time));
}

void ChannelEventQueue::AddNotice(const ChannelNotice& notice) {
  const bool is_full = notice.reason == ChannelNoticeReason::kChannelFull;
  AppendEvent(is_full ? LOCALEMIX_CHANNEL_FULL : LOCALEMIX_CHANNEL_INCOMPLETE, notice.channel_id)
      .duration_ms = static_cast<float>(ToMilliseconds(notice.end - notice.start));
}

void ChannelEventQueue::ExpireSpeakers(TimePoint now) {
  std::erase_if(speakers_, [&](const Speaker& speaker) {
    if (now < speaker.play_time + kSpeechTimeout) return false;
    AppendEvent(LOCALEMIX_CHANNEL_SPEAKER_STOPPED, speaker.channel_id, speaker.id);
    return true;
  });
}

std::optional<localemix_channel_event> ChannelEventQueue::PopEvent() {
  if (events_.empty()) return std::nullopt;
  const localemix_channel_event event = events_.front();
  events_.pop_front();
  return event;
}

localemix_channel_event& ChannelEventQueue::AppendEvent(localemix_channel_event_type type,
                                                        ChannelId channel_id, PlayerId player_id) {
  if (events_.size() == ClientEventQueue::kCapacity) {
    events_.pop_front();
    ++dropped_count_;
  }
  return events_.emplace_back(localemix_channel_event{sizeof(localemix_channel_event), type,
                                                      ToInteger(channel_id), ToInteger(player_id)});
}

std::string FormatChannelEvent(const localemix_channel_event& event) {
  const std::string channel = " channel_id=" + std::to_string(event.channel_id);
  const std::string speaker = channel + " player_id=" + std::to_string(event.player_id);
  const std::string duration =
      channel + " duration_ms=" + FormatFloat(std::round(event.duration_ms));
  switch (event.type) {
    case LOCALEMIX_CHANNEL_JOINED:
      return "channel_joined" + channel + " may_speak=" + (event.may_speak ? "true" : "false") +
             " is_stage=" + (event.is_stage ? "true" : "false");
    case LOCALEMIX_CHANNEL_LEFT:
      return "channel_left" + channel;
    case LOCALEMIX_CHANNEL_SPEAKER_STARTED:
      return "channel_speaker_started" + speaker +
             " delay_ms=" + FormatFloat(std::round(event.delay_ms));
    case LOCALEMIX_CHANNEL_SPEAKER_STOPPED:
      return "channel_speaker_stopped" + speaker;
    case LOCALEMIX_CHANNEL_INCOMPLETE:
      return "channel_incomplete" + duration;
    case LOCALEMIX_CHANNEL_FULL:
      return "channel_full" + duration;
    default:
      return std::to_string(event.type) + channel;
  }
}

}  // namespace localemix
