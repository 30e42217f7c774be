#include "protocol/control_channel.h"

#include <algorithm>

namespace localemix {

TimePoint ControlChannel::GetSendTime() const {
  if (offsets_.empty()) return kDistantFuture;
  if (in_flight_count_ < offsets_.size() && GetOffset(in_flight_count_) < window_size_)
    return kDistantPast;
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
  // The oldest messages have the fewest chances left, so they go first if nothing is new.
  if (first == in_flight_count_) return PackMessages(std::min(first, oldest), buffer);
  while (first > oldest && GetSize(first - 1) <= free_size) {
    free_size -= GetSize(--first);
  }
  return PackMessages(first, buffer);
}

size_t ControlChannel::TakeDueMessages(TimePoint now, Duration resend_timeout, size_t& free_size) {
  if (now < GetSendTime()) return in_flight_count_;
  if (in_flight_count_ == 0 || now >= progress_time_ + resend_timeout_) {
    if (GetOffset(in_flight_count_) > window_size_ / 2)
      window_size_ = std::max(window_size_ / 2, kMinWindowSize);
    in_flight_count_ = 0;
    progress_time_ = now;
  }
  resend_timeout_ = resend_timeout;
  const size_t first = in_flight_count_;
  while (in_flight_count_ < offsets_.size() && GetSize(in_flight_count_) <= free_size) {
    free_size -= GetSize(in_flight_count_++);
  }
  return first;
}

ControlSegment ControlChannel::PackMessages(size_t first, MutableByteView buffer) const {
  size_t size = 0;
  for (size_t end = first; end < in_flight_count_ && size + GetSize(end) <= buffer.size(); ++end)
    size += GetSize(end);
  if (size == 0) return MakeAcknowledgement();
  std::copy_n(&unacknowledged_[GetOffset(first)], size, buffer.begin());
  return {received_count_, static_cast<uint32_t>(acknowledged_count_ + first), buffer.first(size)};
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
  if (count == 0 || count > offsets_.size()) return;
  const size_t size = GetOffset(count);
  unacknowledged_.erase(unacknowledged_.begin(),
                        unacknowledged_.begin() + static_cast<ptrdiff_t>(size));
  offsets_.erase(offsets_.begin(), offsets_.begin() + count);
  acknowledged_size_ += size;
  window_size_ = std::min(window_size_ + size, kMaxWindowSize);
  acknowledged_count_ = acknowledged_count;
  in_flight_count_ -= std::min(in_flight_count_, count);
  progress_time_ = now;
}

}  // namespace localemix
