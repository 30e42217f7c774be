#include "routing/voice_message.h"

namespace localemix {
namespace {

// The fields that have the standard encoding, in wire order.
template <typename Frame>
auto TiePlainFields(Frame& frame) {
  return std::tie(frame.speaker_id, frame.stream_id, frame.sequence, frame.spurt_index,
                  frame.is_performer, frame.is_joining, frame.capture_time, frame.lead,
                  frame.pose.instance, frame.pose.pose, frame.pose.max_speed, frame.best_delays,
                  frame.path, frame.payload, frame.block_list_digest, frame.confirmed_sites);
}

}  // namespace

void WriteVoiceFrame(const VoiceFrame& frame, TimePoint receive_time, Writer& writer) {
  std::apply([&](const auto&... fields) { (writer.Write(fields), ...); }, TiePlainFields(frame));
  writer.Write(frame.pose.time - frame.capture_time);
  writer.Write(receive_time - frame.capture_time);
}

bool ReadVoiceMessage(ByteView message, VoiceFrame& frame, TimePoint& receive_time,
                      FanOut& fan_out) {
  Reader reader(message);
  Duration receive_offset{};
  Duration pose_offset{};
  const auto read_fields = [&](auto&... fields) { return (reader.Read(fields) && ...); };
  if (!std::apply(read_fields, TiePlainFields(frame)) ||
      !read_fields(pose_offset, receive_offset, fan_out) || !reader.GetRemainder().empty()) {
    return false;
  }
  frame.pose.time = frame.capture_time + pose_offset;
  receive_time = frame.capture_time + receive_offset;
  return IsValidPosition(frame.pose.pose.position) && frame.payload.size() <= kMaxVoicePayloadSize;
}

}  // namespace localemix
