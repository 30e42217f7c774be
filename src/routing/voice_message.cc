#include "routing/voice_message.h"

namespace localemix {
namespace {

// The fields that every message has, in wire order.
template <typename Frame>
auto TieRequiredFields(Frame& frame) {
  return std::tie(frame.speaker_id, frame.stream_id, frame.sequence, frame.spurt_index,
                  frame.issued_at, frame.capture_time, frame.lead, frame.queue_time,
                  frame.pose_lead, frame.pose.instance, frame.pose.pose.position,
                  frame.pose.max_speed, frame.path, frame.payload);
}

// The fields that are omitted if they are zero. A byte with one bit for each precedes them.
template <typename Frame>
auto TieOptionalFields(Frame& frame) {
  auto& velocity = frame.pose.pose.velocity;
  return std::tie(velocity.x, velocity.y, velocity.z, frame.is_performer, frame.is_joining,
                  frame.block_list_digest, frame.confirmed_sites);
}

template <typename... Fields>
void WriteOptionalFields(Writer& writer, const Fields&... fields) {
  static_assert(sizeof...(fields) <= 8);
  uint8_t presence_mask = 0;
  ((presence_mask = presence_mask << 1 | (fields != Fields{} ? 1 : 0)), ...);
  writer.Write(presence_mask);
  ((fields != Fields{} ? writer.Write(fields) : void()), ...);
}

template <typename... Fields>
bool ReadOptionalFields(Reader& reader, Fields&... fields) {
  int bit_index = sizeof...(fields);
  uint8_t presence_mask = 0;
  if (!reader.Read(presence_mask) || presence_mask >> bit_index != 0) return false;
  ((fields = Fields{}), ...);
  return (((presence_mask >> --bit_index & 1) == 0 || reader.Read(fields)) && ...);
}

}  // namespace

void WriteVoiceFrame(const VoiceFrame& frame, const SiteDelays& best_delays, TimePoint receive_time,
                     Writer& writer) {
  std::apply([&](const auto&... fields) { (writer.Write(fields), ...); }, TieRequiredFields(frame));
  std::apply([&](const auto&... fields) { WriteOptionalFields(writer, fields...); },
             TieOptionalFields(frame));
  writer.Write(best_delays);
  writer.Write(frame.pose.time - frame.capture_time);
  writer.Write(receive_time - frame.capture_time);
}

bool ReadVoiceMessage(ByteView message, VoiceFrame& frame, TimePoint& receive_time,
                      FanOut& fan_out) {
  Reader reader(message);
  Duration receive_offset{};
  Duration pose_offset{};
  const auto read_fields = [&](auto&... fields) { return (reader.Read(fields) && ...); };
  const auto read_optional_fields = [&](auto&... fields) {
    return ReadOptionalFields(reader, fields...);
  };
  if (!std::apply(read_fields, TieRequiredFields(frame)) ||
      !std::apply(read_optional_fields, TieOptionalFields(frame)) ||
      !read_fields(frame.best_delays, pose_offset, receive_offset, fan_out)) {
    return false;
  }
  frame.pose.time = frame.capture_time + pose_offset;
  receive_time = frame.capture_time + receive_offset;
  return IsValidPosition(frame.pose.pose.position) && frame.payload.size() <= kMaxVoicePayloadSize;
}

}  // namespace localemix
