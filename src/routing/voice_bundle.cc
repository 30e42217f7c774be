#include "routing/voice_bundle.h"

namespace localemix {
namespace {

constexpr uint8_t kHasFanOut = 1 << 0;
constexpr uint8_t kSkipsReceiver = 1 << 1;
constexpr uint8_t kIsConfirmed = 1 << 2;
constexpr uint8_t kHasBlockList = 1 << 3;
constexpr size_t kFixedPrefixSize = 7;

// A frame that has waited longer in a stalled sender or relay is too old to be played, and would
// deepen its speaker's jitter buffer.
constexpr Duration kMaxHoldTime = 250ms;

// Hashes and the low bits of times would take five bytes as LEB128.
using FixedWord = std::array<uint8_t, sizeof(uint32_t)>;

uint32_t GetLowBits(TimePoint time) {
  return static_cast<uint32_t>(time.time_since_epoch().count());
}

// The fields whose wire form differs from their member of VoiceFrame.
struct ConvertedFields {
  FixedWord stream_id{};
  Duration pose_age{};      // At the receive time.
  Duration send_wait{};     // From the end of the capture until the pose.
  uint8_t whole_speed = 0;  // `max_speed` is the sum of these two, of which one is 0.
  float other_speed = 0;
  UnixTime issued_at{};
};

// The fields of frames and markers, in wire order.
auto TieCommonFields(auto& frame, auto& converted) {
  return std::tie(frame.speaker_id, converted.stream_id, converted.pose_age,
                  frame.pose.pose.position, converted.whole_speed, frame.path);
}

// They follow in an entry with a payload.
auto TieAudioFields(auto& frame, auto& converted) {
  return std::tie(frame.sequence, frame.spurt_index, converted.send_wait, frame.lead);
}

// The last fields, which are omitted if they are zero. A LEB128 mask with one bit for each precedes
// them, so the seven most frequent come first.
auto TieOptionalFields(auto& frame, auto& converted, auto& best_delays) {
  auto& velocity = frame.pose.pose.velocity;
  return std::tie(velocity.x, velocity.y, velocity.z, frame.queue_time, frame.pose_lead,
                  frame.pose.instance, converted.other_speed, converted.issued_at, best_delays,
                  frame.is_performer, frame.is_joining, frame.block_list_digest,
                  frame.pose.time_uncertainty, frame.reach);
}

template <typename Field>
bool IsPresent(const Field& field) {
  return field != Field{};
}

template <typename... Fields>
void WriteOptionalFields(Writer& writer, const Fields&... fields) {
  uint32_t presence_mask = 0;
  int bit_index = 0;
  ((presence_mask |= uint32_t{IsPresent(fields)} << bit_index++), ...);
  writer.Write(presence_mask);
  bit_index = 0;
  (((presence_mask >> bit_index++ & 1) != 0 ? writer.Write(fields) : void()), ...);
}

template <typename... Fields>
bool ReadOptionalFields(Reader& reader, Fields&... fields) {
  uint32_t presence_mask = 0;
  if (!reader.Read(presence_mask)) return false;
  ((fields = Fields{}), ...);
  int bit_index = 0;
  return (((presence_mask >> bit_index++ & 1) == 0 || reader.Read(fields)) && ...);
}

}  // namespace

[[gnu::flatten]] void VoiceEntryWriter::SetFrame(const VoiceFrame& frame, TimePoint receive_time,
                                                 bool has_profile) {
  const float speed = frame.pose.max_speed;
  const bool is_whole_speed = speed >= 0 && speed <= UINT8_MAX && speed == std::floor(speed);
  const ConvertedFields converted{
      .stream_id = std::bit_cast<FixedWord>(frame.stream_id),
      .pose_age = receive_time - frame.pose.time,
      .send_wait = frame.pose.time - frame.capture_time - kFrameDuration,
      .whole_speed = static_cast<uint8_t>(is_whole_speed ? speed : 0),
      .other_speed = is_whole_speed ? 0 : speed,
      .issued_at = has_profile ? frame.issued_at : UnixTime{}};
  const SiteDelays no_delays;

  Writer writer(MutableByteView(buffer_).subspan(kMaxPrefixSize));
  const auto write_fields = [&](const auto&... fields) { (writer.Write(fields), ...); };
  std::apply(write_fields, TieCommonFields(frame, converted));
  if (!frame.IsTeleportMarker()) std::apply(write_fields, TieAudioFields(frame, converted));
  std::apply([&](const auto&... fields) { WriteOptionalFields(writer, fields...); },
             TieOptionalFields(frame, converted, has_profile ? frame.best_delays : no_delays));
  LOCALEMIX_CHECK(writer.GetSize() <= UINT8_MAX && frame.payload.size() <= kMaxVoicePayloadSize);
  fields_size_ = writer.GetSize();
  writer.WriteRaw(frame.payload.data(), frame.payload.size());
  payload_size_ = frame.payload.size();
  frame_flags_ = frame.block_list_digest != 0 ? kHasBlockList : 0;
  receive_time_ = GetLowBits(receive_time);
}

ByteView VoiceEntryWriter::MakeEntry(const VoiceRouting& routing) {
  const bool has_fan_out = !routing.fan_out.empty();
  const size_t prefix_size =
      kFixedPrefixSize + (has_fan_out ? GetSerializedSize(routing.fan_out) : 0);
  const MutableByteView entry = MutableByteView(buffer_).subspan(
      kMaxPrefixSize - prefix_size, prefix_size + fields_size_ + payload_size_);
  entry[0] = frame_flags_ | (has_fan_out ? kHasFanOut : 0) |
             (routing.skips_receiver ? kSkipsReceiver : 0) |
             (routing.is_confirmed ? kIsConfirmed : 0);
  entry[1] = fields_size_;
  entry[2] = payload_size_;
  std::memcpy(&entry[3], &receive_time_, sizeof(receive_time_));
  if (has_fan_out) Writer(entry.subspan(kFixedPrefixSize)).Write(routing.fan_out);
  return entry;
}

bool TakeVoiceEntry(ByteView& entries, VoiceEntry& entry) {
  if (entries.size() < kFixedPrefixSize) return false;
  const uint8_t flags = entries[0];
  const size_t fields_size = entries[1];
  const size_t payload_size = entries[2];
  std::memcpy(&entry.receive_time, &entries[3], sizeof(entry.receive_time));
  entry.routing.skips_receiver = (flags & kSkipsReceiver) != 0;
  entry.routing.is_confirmed = (flags & kIsConfirmed) != 0;
  entry.routing.fan_out.clear();
  entry.has_block_list = (flags & kHasBlockList) != 0;
  Reader reader(entries.subspan(kFixedPrefixSize));
  if ((flags & kHasFanOut) != 0 && !reader.Read(entry.routing.fan_out)) return false;
  const ByteView body = reader.GetRemainder();
  if (payload_size > kMaxVoicePayloadSize || fields_size + payload_size > body.size()) return false;
  entry.fields = body.first(fields_size);
  entry.payload = body.subspan(fields_size, payload_size);
  entries = body.subspan(fields_size + payload_size);
  return true;
}

TimePoint VoiceRoute::GetReceiveTime(const VoiceEntry& entry) const {
  return arrival -
         Duration(static_cast<int32_t>(GetLowBits(arrival + clock_offset) - entry.receive_time));
}

Duration VoiceRoute::GetHoldTime(const VoiceEntry& entry) const {
  return std::max(arrival - GetReceiveTime(entry) - path_delay, 0us);
}

bool VoiceRoute::IsExpired(const VoiceEntry& entry) const {
  return !entry.payload.empty() && GetHoldTime(entry) > kMaxHoldTime;
}

[[gnu::flatten]] bool VoiceRoute::DecodeFrame(const VoiceEntry& entry, VoiceFrame& frame) const {
  const bool is_marker = entry.payload.empty();
  ConvertedFields converted;
  Reader reader(entry.fields);
  const auto read_fields = [&](auto&... fields) { return (reader.Read(fields) && ...); };
  const auto clear_fields = [](auto&... fields) { ((fields = {}), ...); };
  const auto read_optional_fields = [&](auto&... fields) {
    return ReadOptionalFields(reader, fields...);
  };
  if (is_marker) std::apply(clear_fields, TieAudioFields(frame, converted));
  if (!std::apply(read_fields, TieCommonFields(frame, converted)) ||
      (!is_marker && !std::apply(read_fields, TieAudioFields(frame, converted))) ||
      !std::apply(read_optional_fields, TieOptionalFields(frame, converted, frame.best_delays)))
    return false;

  const TimePoint receive_time = GetReceiveTime(entry);
  frame.stream_id = std::bit_cast<StreamId>(converted.stream_id);
  frame.issued_at = converted.issued_at;
  frame.pose.pose.yaw = 0;
  frame.pose.max_speed = static_cast<float>(converted.whole_speed) + converted.other_speed;
  frame.pose.time = receive_time - converted.pose_age;
  frame.hold_time = GetHoldTime(entry);
  frame.capture_time = is_marker ? arrival - frame.hold_time
                                 : frame.pose.time - kFrameDuration - converted.send_wait;
  // A marker instead sums the network's part of `hold_time`.
  const Duration queue_time =
      is_marker ? jitter : arrival - receive_time - frame.hold_time - route_delay;
  frame.queue_time = ToCompactDelay(FromCompactDelay(frame.queue_time) + std::max(queue_time, 0us));
  for (const SiteId site : sites) {
    if (!frame.path.full()) frame.path.push_back(site);
  }
  // Only the local site's bit matters from here on.
  frame.confirmed_sites = entry.routing.is_confirmed ? kAllSites : 0;
  frame.shortcut_sites = 0;
  frame.blocked = nullptr;
  frame.payload = entry.payload;
  return IsValidPosition(frame.pose.pose.position) &&
         entry.has_block_list == (frame.block_list_digest != 0);
}

bool VoiceBundleReader::ReadFrame(VoiceFrame& frame) {
  for (VoiceEntry entry; TakeVoiceEntry(entries_, entry);) {
    if (entry.routing.skips_receiver || entry.has_block_list || route_.IsExpired(entry)) continue;
    if (route_.DecodeFrame(entry, frame)) return true;
    ++malformed_count_;
  }
  return false;
}

}  // namespace localemix
