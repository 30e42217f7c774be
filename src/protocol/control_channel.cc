#include "protocol/control_channel.h"

#include <algorithm>

namespace localemix {

TimePoint ControlChannel::GetSendTime() const {
  if (unacknowledged_.empty()) return kDistantFuture;
  if (in_flight_count_ < unacknowledged_.size()) return kDistantPast;
  return progress_time_ + resend_timeout_;
}

ControlSegment ControlChannel::MakeSegment(TimePoint now, Duration resend_timeout,
                                           MutableByteView buffer) {
  if (now < GetSendTime()) return MakeAcknowledgement();
  if (in_flight_count_ == 0 || now >= progress_time_ + resend_timeout_) {
    in_flight_count_ = 0;
    progress_time_ = now;
  }
  resend_timeout_ = resend_timeout;

  const uint32_t first_index = acknowledged_count_ + in_flight_count_;
  Writer writer(buffer);
  for (; in_flight_count_ < unacknowledged_.size(); ++in_flight_count_) {
    const Bytes& message = unacknowledged_[in_flight_count_];
    if (writer.GetSize() + message.size() > buffer.size()) break;
    writer.WriteRaw(message.data(), message.size());
  }
  return {received_count_, first_index, ByteView(buffer).first(writer.GetSize())};
}

void ControlChannel::HoldSegment(const ControlSegment& segment) {
  constexpr size_t kMaxHeldSegments = 128;
  if (segment.messages.empty()) return;
  Bytes& held = held_[segment.first_index];
  if (held.size() < segment.messages.size())
    held.assign(segment.messages.begin(), segment.messages.end());
  if (held_.size() > kMaxHeldSegments) held_.erase(std::prev(held_.end()));
}

void ControlChannel::ApplyAcknowledgement(TimePoint now, uint32_t acknowledged_count) {
  const uint32_t count = acknowledged_count - acknowledged_count_;
  if (count == 0 || count > unacknowledged_.size()) return;
  unacknowledged_.erase(unacknowledged_.begin(), unacknowledged_.begin() + count);
  acknowledged_count_ = acknowledged_count;
  in_flight_count_ -= std::min(in_flight_count_, count);
  progress_time_ = now;
}

}  // namespace localemix
