#pragma once

// The speech that mixers keep for moderators, and the messages of PeerChannel::kRecording.

#include <vector>

#include "base/bytes.h"
#include "base/geometry.h"
#include "base/ids.h"
#include "base/time.h"

namespace localemix {

inline constexpr Duration kRecordingDuration = 60s;

// The fields are those of VoiceFrame.
struct RecordedFrame {
  PlayerId speaker_id{};
  StreamId stream_id = 0;
  uint32_t sequence = 0;
  uint8_t spurt_index = 0;
  TimePoint capture_time{};
  InstanceId instance{};
  Vector3 position;
  Bytes payload;
  LOCALEMIX_FIELDS(stream_id, sequence, spurt_index, capture_time, instance, position, payload)
};

struct RecordingQuery {
  uint64_t id = 0;
  PlayerId player_id{};
  LOCALEMIX_FIELDS(id, player_id)
};

struct RecordingReply {
  uint64_t query_id = 0;
  // False if, within kRecordingDuration, the mixer has started or reached its memory limit.
  bool is_complete = false;
  std::vector<RecordedFrame> frames;  // On the sender's clock.
  LOCALEMIX_FIELDS(query_id, is_complete, frames)
};

}  // namespace localemix
