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
  size_t free_size = buffer.size();
  return PackMessages(TakeDueMessages(now, resend_timeout, free_size), buffer);
}

ControlSegment ControlChannel::MakeRedundantSegment(TimePoint now, Duration resend_timeout,
                                                    MutableByteView buffer) {
  size_t free_size = buffer.size();
  size_t first = TakeDueMessages(now, resend_timeout, free_size);
  const size_t oldest = std::max(SubtractSequences(sent_counts_[0], acknowledged_count_), 0);
  sent_counts_ = {sent_counts_[1], sent_counts_[2], acknowledged_count_ + in_flight_count_};
  while (first > oldest && unacknowledged_[first - 1].size() <= free_size) {
    free_size -= unacknowledged_[--first].size();
  }
  return PackMessages(first, buffer);
}

size_t ControlChannel::TakeDueMessages(TimePoint now, Duration resend_timeout, size_t& free_size) {
  if (now < GetSendTime()) return in_flight_count_;
  if (in_flight_count_ == 0 || now >= progress_time_ + resend_timeout_) {
    in_flight_count_ = 0;
    progress_time_ = now;
  }
  resend_timeout_ = resend_timeout;
  const size_t first = in_flight_count_;
  while (in_flight_count_ < unacknowledged_.size() &&
         unacknowledged_[in_flight_count_].size() <= free_size) {
    free_size -= unacknowledged_[in_flight_count_++].size();
  }
  return first;
}

ControlSegment ControlChannel::PackMessages(size_t first, MutableByteView buffer) const {
  if (first == in_flight_count_) return MakeAcknowledgement();
  Writer writer(buffer);
  for (size_t index = first; index < in_flight_count_; ++index) {
    writer.WriteRaw(unacknowledged_[index].data(), unacknowledged_[index].size());
  }
  return {received_count_, static_cast<uint32_t>(acknowledged_count_ + first),
          buffer.first(writer.GetSize())};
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
