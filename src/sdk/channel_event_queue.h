#pragma once

#include <deque>
#include <optional>
#include <string>

#include "client/channels/channel_output.h"
#include "localemix/localemix.h"

namespace localemix {

// Turns a client's output about channels into events of the C API.
class ChannelEventQueue {
 public:
  void SetMemberships(const ChannelMemberships& memberships);
  void ObserveFrame(const ScheduledChannelFrame& frame);
  void AddNotice(const ChannelNotice& notice);
  // Ends the speech whose last frame has been played.
  void ExpireSpeakers(TimePoint now);

  std::optional<localemix_channel_event> PopEvent();
  uint32_t GetDroppedCount() const { return dropped_count_; }

 private:
  struct Speaker {
    ChannelId channel_id{};
    PlayerId id{};
    TimePoint play_time{};  // Of its last frame.
  };

  localemix_channel_event& AppendEvent(localemix_channel_event_type type, ChannelId channel_id,
                                       PlayerId player_id = {});

  ChannelMemberships memberships_;
  std::vector<Speaker> speakers_;
  std::deque<localemix_channel_event> events_;
  uint32_t dropped_count_ = 0;
};

// The event's name, followed by its fields as `key=value`.
std::string FormatChannelEvent(const localemix_channel_event& event);

}  // namespace localemix
