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
    early_segments_[segment.sequence] = {Bytes(segment.data.begin(), segment.data.end()),
                                         segment.ends_message};
    return;
  }
  AppendNextSegment(segment.data, segment.ends_message, consume);
  while (const auto entry = early_segments_.extract(next_sequence_)) {
    AppendNextSegment(entry.mapped().data, entry.mapped().ends_message, consume);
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
  send(acknowledgement, std::exchange(has_retransmission_, false));
}

void ReliableReceiver::AppendNextSegment(ByteView data, bool ends_message,
                                         MessageConsumer consume) {
  ++next_sequence_;
  if (ends_message && partial_message_.empty()) return consume(data);
  if (partial_message_.size() <= kMaxReliableMessageSize) {
    partial_message_.insert(partial_message_.end(), data.begin(), data.end());
  }
  if (!ends_message) return;
  const Bytes message = std::exchange(partial_message_, {});
  if (message.size() <= kMaxReliableMessageSize) consume(message);
}

}  // namespace localemix
