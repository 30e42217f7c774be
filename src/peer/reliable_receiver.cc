#include "peer/reliable_receiver.h"

namespace localemix {

void ReliableReceiver::ReceiveSegment(const SegmentRecord& segment, MessageConsumer consume) {
  needs_acknowledgement_ = true;
  has_retransmission_ |= segment.is_retransmission;
  if (segment.sequence < next_sequence_ || segment.sequence >= next_sequence_ + kSegmentWindow) {
    return;
  }
  has_repaired_loss_ |= segment.is_retransmission && !early_segments_.contains(segment.sequence);
  if (segment.sequence > next_sequence_) {
    early_segments_[segment.sequence] = Bytes(segment.data.begin(), segment.data.end());
    return;
  }
  AppendNextSegment(segment.data, consume);
  while (const auto entry = early_segments_.extract(next_sequence_)) {
    AppendNextSegment(entry.mapped(), consume);
  }
}

void ReliableReceiver::SendAcknowledgement(StreamRecordSender send) {
  if (!std::exchange(needs_acknowledgement_, false)) return;
  AcknowledgementRecord acknowledgement{channel_, next_sequence_};
  acknowledgement.confirms_loss = std::exchange(has_repaired_loss_, false);
  for (const auto& [sequence, segment] : early_segments_) {
    const uint64_t bit = sequence - next_sequence_;
    acknowledgement.bitmap.resize(bit / 8 + 1);
    acknowledgement.bitmap[bit / 8] |= 1 << (bit % 8);
  }
  uses_alternate_route_ = std::exchange(has_retransmission_, false) && !uses_alternate_route_;
  send(acknowledgement, uses_alternate_route_ ? StreamRoute::kAlternate : StreamRoute::kPrimary);
}

void ReliableReceiver::AppendNextSegment(ByteView data, MessageConsumer consume) {
  ++next_sequence_;
  while (!data.empty()) {
    if (missing_size_ == 0) {
      Reader reader(data);
      uint64_t size = 0;
      if (!reader.Read(size)) return;
      missing_size_ = size;
      is_oversized_ = size > kMaxReliableMessageSize;
      data = reader.GetRemainder();
    }
    const ByteView part = data.first(std::min<uint64_t>(missing_size_, data.size()));
    data = data.subspan(part.size());
    missing_size_ -= part.size();
    if (is_oversized_) continue;
    if (missing_size_ == 0 && partial_message_.empty()) {
      consume(part);
      continue;
    }
    partial_message_.insert(partial_message_.end(), part.begin(), part.end());
    if (missing_size_ == 0) consume(std::exchange(partial_message_, {}));
  }
}

}  // namespace localemix
