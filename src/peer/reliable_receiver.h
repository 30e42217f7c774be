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
  struct EarlySegment {
    Bytes data;
    bool ends_message = false;
  };

  void AppendNextSegment(ByteView data, bool ends_message, MessageConsumer consume);

  PeerChannel channel_;
  uint64_t next_sequence_ = 0;
  std::map<uint64_t, EarlySegment> early_segments_;
  Bytes partial_message_;
  bool needs_acknowledgement_ = false;
  bool has_repaired_loss_ = false;
  bool has_retransmission_ = false;  // Since the last acknowledgement.
};

}  // namespace localemix
