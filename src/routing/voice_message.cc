#include "routing/voice_message.h"

namespace localemix {
namespace {

// With LEB128's 10 bytes for a large ID, a full block list could exceed kMaxPeerMessageSize.
using FixedPlayerId = std::array<uint8_t, sizeof(PlayerId)>;

// The fields that have the standard encoding, in wire order.
template <typename Frame>
auto TiePlainFields(Frame& frame) {
  return std::tie(frame.speaker_id, frame.stream_id, frame.sequence, frame.spurt_index,
                  frame.is_performer, frame.is_joining, frame.capture_time, frame.lead,
                  frame.pose.instance, frame.pose.pose, frame.pose.max_speed, frame.best_delays,
                  frame.path, frame.payload);
}

}  // namespace

void WriteVoiceFrame(const VoiceFrame& frame, TimePoint receive_time, Writer& writer) {
  std::apply([&](const auto&... fields) { (writer.Write(fields), ...); }, TiePlainFields(frame));
  writer.Write(frame.pose.time - frame.capture_time);
  writer.Write(frame.blocked.size());
  for (const PlayerId player : frame.blocked) writer.Write(std::bit_cast<FixedPlayerId>(player));
  writer.Write(receive_time - frame.capture_time);
}

bool ReadVoiceMessage(ByteView message, VoiceFrame& frame, TimePoint& receive_time,
                      FanOut& fan_out) {
  Reader reader(message);
  Duration receive_offset{};
  Duration pose_offset{};
  BoundedVector<FixedPlayerId, kMaxBlockedPlayers> blocked;
  const auto read_fields = [&](auto&... fields) { return (reader.Read(fields) && ...); };
  if (!std::apply(read_fields, TiePlainFields(frame)) ||
      !read_fields(pose_offset, blocked, receive_offset, fan_out) ||
      !reader.GetRemainder().empty()) {
    return false;
  }
  frame.pose.time = frame.capture_time + pose_offset;
  receive_time = frame.capture_time + receive_offset;
  frame.blocked.clear();
  for (const FixedPlayerId& player : blocked) {
    frame.blocked.push_back(std::bit_cast<PlayerId>(player));
  }
  return IsValidPosition(frame.pose.pose.position) && frame.payload.size() <= kMaxVoicePayloadSize;
}

}  // namespace localemix
