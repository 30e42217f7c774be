#pragma once

#include <vector>

#include "speakers/slot_batch.h"

namespace localemix {

// What one core has for one shard.
struct ShardInput {
  struct Frame {
    Frame(TimePoint arrival, const VoiceFrame& frame) : arrival(arrival), frame(frame) {}

    TimePoint arrival{};
    VoiceFrame frame;  // Outside VisitFrames, only the size of its payload is valid.
  };
  // The player speaks in another stream from `time` on.
  struct Login {
    TimePoint time{};
    StreamKey stream;
  };

  ShardIndex source = 0;
  TimePoint post_time{};
  std::vector<Frame> frames;  // With teleport markers and confirmations.
  Bytes payloads;             // Those of `frames`, in their order.
  std::vector<Login> logins;
  bool has_departure = false;  // It has a login or a teleport marker, so it must not be dropped.

  void AddFrame(TimePoint arrival, const VoiceFrame& frame) {
    has_departure |= frame.IsTeleportMarker() && frame.confirmed_sites == 0;
    frames.emplace_back(arrival, frame);
    payloads.insert(payloads.end(), frame.payload.begin(), frame.payload.end());
  }
  // Calls `visit(index, entry)` for each of `frames`, after making its payload valid.
  template <typename Visitor>
  void VisitFrames(const Visitor& visit) {
    ByteView remainder = payloads;
    for (size_t index = 0; index < frames.size(); ++index) {
      ByteView& payload = frames[index].frame.payload;
      payload = remainder.first(payload.size());
      remainder = remainder.subspan(payload.size());
      visit(index, frames[index]);
    }
  }
  void Clear() {
    frames.clear();
    payloads.clear();
    logins.clear();
    has_departure = false;
  }
};

}  // namespace localemix
