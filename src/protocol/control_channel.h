#pragma once

#include <array>
#include <vector>

#include "base/serialization.h"
#include "protocol/attachment_packets.h"

namespace localemix {

// Leaves room for a voice frame in the same packet.
inline constexpr size_t kMaxControlSegmentSize = 800;
using ControlBuffer = std::array<uint8_t, kMaxControlSegmentSize>;

// One end of a reliable, ordered stream of small messages that ride on an attachment's packets.
// Retransmission is go-back-N.
class ControlChannel {
 public:
  // The encoding of `message` has at most kMaxControlSegmentSize bytes.
  template <typename Message>
  void QueueMessage(const Message& message) {
    unacknowledged_.push_back(Serialize(message));
    LOCALEMIX_CHECK(unacknowledged_.back().size() <= kMaxControlSegmentSize);
  }

  size_t GetBacklogSize() const { return unacknowledged_.size(); }
  // When MakeSegment next has a message to send.
  TimePoint GetSendTime() const;

  // Packs the messages that are due into `buffer`. They are due again after `resend_timeout`.
  ControlSegment MakeSegment(TimePoint now, Duration resend_timeout, ControlBuffer& buffer);
  ControlSegment MakeAcknowledgement() const { return {.acknowledged_count = received_count_}; }

  // Calls `handler` with each new message. Returns false if a message is malformed.
  template <typename Message, typename Handler>
  [[nodiscard]] bool ReceiveSegment(TimePoint now, const ControlSegment& segment,
                                    const Handler& handler) {
    ApplyAcknowledgement(now, segment.acknowledged_count);
    Reader reader(segment.messages);
    for (uint32_t index = segment.first_index; !reader.GetRemainder().empty(); ++index) {
      Message message;
      if (!reader.Read(message)) return false;
      if (index != received_count_) continue;
      ++received_count_;
      std::visit(handler, message);
    }
    return true;
  }

 private:
  void ApplyAcknowledgement(TimePoint now, uint32_t acknowledged_count);

  std::vector<Bytes> unacknowledged_;
  uint32_t acknowledged_count_ = 0;
  uint32_t in_flight_count_ = 0;  // The prefix of `unacknowledged_` that was sent.
  uint32_t received_count_ = 0;
  TimePoint progress_time_{};  // The last acknowledgement, or the first send after it.
  Duration resend_timeout_{};
};

}  // namespace localemix
