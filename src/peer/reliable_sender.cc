#include "peer/reliable_sender.h"

#include <utility>

namespace localemix {
namespace {

// Beyond the round trip: after a later transmission was acknowledged, and without that evidence.
constexpr Duration kReorderAllowance = 2ms;
constexpr Duration kTimeoutAllowance = 30ms;
constexpr int kMaxBackoffShift = 4;

}  // namespace

void ReliableSender::QueueMessage(uint64_t message_number, ByteView message) {
  std::array<uint8_t, 10> buffer{};
  const ByteView prefix = SerializeTo(message.size(), buffer).value();
  // A message that fits into one segment is not split.
  if (GetUnsentSegmentCount() == 0 ||
      segments_.back().data.size() + prefix.size() + message.size() > kMaxSegmentSize)
    segments_.push_back({message_number});
  for (ByteView remainder : {prefix, message}) {
    while (!remainder.empty()) {
      if (segments_.back().data.size() == kMaxSegmentSize) segments_.push_back({message_number});
      auto& data = segments_.back().data;
      const ByteView part =
          remainder.first(std::min(remainder.size(), kMaxSegmentSize - data.size()));
      data.insert(data.end(), part.begin(), part.end());
      remainder = remainder.subspan(part.size());
    }
  }
}

void ReliableSender::ReceiveAcknowledgement(const AcknowledgementRecord& acknowledgement) {
  const uint64_t end = std::min(acknowledgement.next_sequence, next_new_sequence_);
  for (uint64_t sequence = first_sequence_; sequence < end; ++sequence) {
    AcknowledgeSegment(sequence, acknowledgement.confirms_loss);
  }
  for (size_t bit = 0; bit < acknowledgement.bitmap.size() * 8; ++bit) {
    if ((acknowledgement.bitmap[bit / 8] >> (bit % 8) & 1) != 0)
      AcknowledgeSegment(end + bit, acknowledgement.confirms_loss);
  }
  for (; !segments_.empty() && segments_.front().is_acknowledged; ++first_sequence_) {
    segments_.pop_front();
  }
  PopAcknowledgedTransmissions();
}

void ReliableSender::ExpireTransmissions() {
  for (const uint64_t sequence : in_flight_) {
    if (Segment* segment = FindSegmentInFlight(sequence)) segment->send_time = kDistantPast;
  }
}

TimePoint ReliableSender::SendSegments(TimePoint now, Duration round_trip,
                                       std::optional<Duration> pacing_interval,
                                       StreamRecordSender send) {
  if (const TimePoint send_time = std::exchange(sampled_send_time_, kDistantPast);
      send_time != kDistantPast)
    lowest_round_trip_ = std::min(lowest_round_trip_.value_or(round_trip), now - send_time);
  // An acknowledgement that comes sooner is of an earlier transmission of its segment.
  for (const Transmission& repair : std::exchange(repairs_, {})) {
    if (now >= repair.send_time + lowest_round_trip_.value_or(0us) / 2)
      newest_acknowledged_transmission_ =
          std::max(newest_acknowledged_transmission_, repair.number);
  }
  while (GetRetransmissionTime(round_trip) <= now) {
    const bool is_timeout = !IsOvertaken();
    if (const auto retry_time = TransmitSegment(now, in_flight_.front(), send)) return *retry_time;
    if (is_timeout) std::ignore = timeout_limiter_.AdmitEvent(now);
    in_flight_.pop_front();
    PopAcknowledgedTransmissions();
  }
  for (; CanSendNewSegment(); ++next_new_sequence_) {
    const bool is_paced = pacing_interval && GetUnsentSegmentCount() == 1;
    if (const TimePoint time = is_paced ? pacer_.GetSendTime(now, *pacing_interval) : now;
        time > now)
      return std::min(time, GetRetransmissionTime(round_trip));
    if (const auto retry_time = TransmitSegment(now, next_new_sequence_, send))
      return std::min(*retry_time, GetRetransmissionTime(round_trip));
    if (is_paced) pacer_.ConsumeToken(now, *pacing_interval);
  }
  return GetRetransmissionTime(round_trip);
}

ReliableSender::Segment* ReliableSender::FindSegmentInFlight(uint64_t sequence) {
  if (sequence < first_sequence_ || sequence >= next_new_sequence_) return nullptr;
  Segment& segment = segments_[sequence - first_sequence_];
  return segment.is_acknowledged ? nullptr : &segment;
}

void ReliableSender::AcknowledgeSegment(uint64_t sequence, bool confirms_loss) {
  Segment* segment = FindSegmentInFlight(sequence);
  if (segment == nullptr) return;
  segment->is_acknowledged = true;
  newest_acknowledged_transmission_ =
      std::max(newest_acknowledged_transmission_, segment->first_transmission_number);
  if (segment->transmission_count == 1)
    sampled_send_time_ = std::max(sampled_send_time_, segment->send_time);
  if (confirms_loss) repairs_.push_back({segment->transmission_number, segment->send_time});
}

bool ReliableSender::IsOvertaken() const {
  return newest_acknowledged_transmission_ >
         segments_[in_flight_.front() - first_sequence_].transmission_number;
}

TimePoint ReliableSender::GetRetransmissionTime(Duration round_trip) const {
  if (in_flight_.empty()) return kDistantFuture;
  const Segment& segment = segments_[in_flight_.front() - first_sequence_];
  const int backoff = 1 << std::min(segment.transmission_count - 1, kMaxBackoffShift);
  if (IsOvertaken()) return segment.send_time + round_trip + kReorderAllowance;
  return std::max(segment.send_time + round_trip + backoff * kTimeoutAllowance,
                  timeout_limiter_.GetAdmissionTime());
}

bool ReliableSender::CanSendNewSegment() const {
  return next_new_sequence_ - first_sequence_ < std::min(segments_.size(), kSegmentWindow);
}

std::optional<TimePoint> ReliableSender::TransmitSegment(TimePoint now, uint64_t sequence,
                                                         StreamRecordSender send) {
  Segment& segment = segments_[sequence - first_sequence_];
  if (const auto retry_time = send(
          SegmentRecord{channel_, sequence, segment.transmission_count > 0, segment.data},
          segment.transmission_count % 2 == 0 ? StreamRoute::kPrimary : StreamRoute::kAlternate))
    return retry_time;
  ++segment.transmission_count;
  segment.transmission_number = ++transmission_count_;
  if (segment.transmission_count == 1) segment.first_transmission_number = transmission_count_;
  segment.send_time = now;
  in_flight_.push_back(sequence);
  return std::nullopt;
}

void ReliableSender::PopAcknowledgedTransmissions() {
  while (!in_flight_.empty() && FindSegmentInFlight(in_flight_.front()) == nullptr) {
    in_flight_.pop_front();
  }
}

}  // namespace localemix
