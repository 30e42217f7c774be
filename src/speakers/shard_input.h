#pragma once

#include <vector>

#include "speakers/slot_batch.h"

namespace localemix {

// What one core has for one shard.
struct ShardInput {
  struct Frame {
    Frame(TimePoint arrival, const VoiceFrame& frame)
        : arrival(arrival), frame(frame), payload(frame.payload) {}

    TimePoint arrival{};
    VoiceFrame frame;  // Only the size of its payload is valid, because this object moves.
    VoicePayload payload;
  };
  // The player speaks in another stream from `time` on.
  struct Login {
    TimePoint time{};
    StreamKey stream;
  };

  ShardIndex source = 0;
  TimePoint post_time{};
  std::vector<Frame> frames;  // With teleport markers and confirmations.
  std::vector<Login> logins;
  bool has_departure = false;  // It has a login or a teleport marker, so it must not be dropped.

  void Clear() {
    frames.clear();
    logins.clear();
    has_departure = false;
  }
};

}  // namespace localemix
