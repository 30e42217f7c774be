#pragma once

#include <absl/functional/function_ref.h>

#include <map>

#include "peer/peer_records.h"

namespace localemix {

// The receiving end of one reliable channel: reorders segments and reassembles messages.
class ReliableReceiver {
 public:
  using MessageConsumer = absl::FunctionRef<void(ByteView message)>;

  explicit ReliableReceiver(PeerChannel channel) : channel_(channel) {}

  // Calls `consume` for each message that `segment` completes. A message above
  // kMaxReliableMessageSize is discarded.
  void ReceiveSegment(const SegmentRecord& segment, MessageConsumer consume);
  // Calls `send` if a segment has arrived since the last acknowledgement.
  void SendAcknowledgement(StreamRecordSender send);

 private:
  void AppendNextSegment(ByteView data, MessageConsumer consume);

  PeerChannel channel_;
  uint64_t next_sequence_ = 0;
  std::map<uint64_t, Bytes> early_segments_;
  Bytes partial_message_;
  uint64_t missing_size_ = 0;  // Of `partial_message_`.
  bool is_oversized_ = false;
  bool needs_acknowledgement_ = false;
  bool has_repaired_loss_ = false;
  bool uses_alternate_route_ = false;  // For the last acknowledgement.
  bool has_retransmission_ = false;    // Since the last acknowledgement.
};

}  // namespace localemix
