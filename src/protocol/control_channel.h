#pragma once

#include <array>
#include <map>
#include <vector>

#include "base/prefetch.h"
#include "base/serialization.h"
#include "protocol/attachment_packets.h"

namespace localemix {

// Leaves room for a voice frame in the same packet.
inline constexpr size_t kMaxControlSegmentSize = 800;
using ControlBuffer = std::array<uint8_t, kMaxControlSegmentSize>;

// One end of a reliable, ordered stream of small messages that ride on an attachment's packets.
// Retransmission is go-back-N, and the receiver holds segments that overtake an earlier one.
class ControlChannel {
 public:
  // The encoding of `message` has at most kMaxControlSegmentSize bytes.
  template <typename Message>
  void QueueMessage(const Message& message) {
    ControlBuffer buffer;
    const std::optional<ByteView> bytes = SerializeTo(message, buffer);
    LOCALEMIX_CHECK(bytes.has_value());
    QueueEncodedMessage(*bytes);
  }
  void QueueEncodedMessage(ByteView bytes) {
    offsets_.push_back(acknowledged_size_ + unacknowledged_.size());
    unacknowledged_.insert(unacknowledged_.end(), bytes.begin(), bytes.end());
  }

  size_t GetBacklogSize() const { return offsets_.size(); }
  uint32_t GetReceivedCount() const { return received_count_; }
  // When MakeSegment next has a message to send.
  TimePoint GetSendTime() const;

  // Packs the due messages that fit into `buffer`. They are due again after `resend_timeout`.
  ControlSegment MakeSegment(TimePoint now, Duration resend_timeout, MutableByteView buffer);
  // As MakeSegment, and also repeats the new messages of the last two calls as far as they fit. A
  // lost packet then blocks nothing, even if the sender fails before a retransmission.
  ControlSegment MakeRedundantSegment(TimePoint now, Duration resend_timeout,
                                      MutableByteView buffer);
  ControlSegment MakeAcknowledgement() const { return {.acknowledged_count = received_count_}; }

  // Calls `handler` with each new message. Returns false if a message is malformed.
  template <typename Message, typename Handler>
  [[nodiscard]] bool ReceiveSegment(TimePoint now, const ControlSegment& segment,
                                    const Handler& handler) {
    ApplyAcknowledgement(now, segment.acknowledged_count);
    if (SubtractSequences(segment.first_index, received_count_) > 0) {
      HoldSegment(segment);
      return true;
    }
    bool is_valid = ReadMessages<Message>(segment.first_index, segment.messages, handler);
    while (!held_.empty() && SubtractSequences(held_.begin()->first, received_count_) <= 0) {
      const auto node = held_.extract(held_.begin());
      is_valid &= ReadMessages<Message>(node.key(), node.mapped(), handler);
    }
    return is_valid;
  }

  // Speeds up a following acknowledgement.
  void PrefetchBacklog() const {
    constexpr size_t kSize = 256;
    PrefetchBytes(unacknowledged_.data(), std::min(unacknowledged_.size(), kSize));
    PrefetchBytes(offsets_.data(), std::min(offsets_.size() * sizeof(size_t), kSize));
  }

 private:
  // No segment starts beyond this many unacknowledged bytes. A timeout halves a full window,
  // because retransmissions would otherwise sustain the overload that caused them.
  static constexpr size_t kMinWindowSize = kMaxControlSegmentSize / 2;
  static constexpr size_t kMaxWindowSize = 24 << 10;

  template <typename Message, typename Handler>
  bool ReadMessages(uint32_t first_index, ByteView messages, const Handler& handler) {
    Reader reader(messages);
    for (uint32_t index = first_index; !reader.GetRemainder().empty(); ++index) {
      Message message;
      if (!reader.Read(message)) return false;
      if (index != received_count_) continue;
      ++received_count_;
      std::visit(
          [&]<typename Body>(const Body& body) {
            if constexpr (!std::is_same_v<Body, UnknownMessage>) handler(body);
          },
          message);
    }
    return true;
  }

  // Marks the due messages that fit into `free_size` as sent, and returns the index of the first.
  size_t TakeDueMessages(TimePoint now, Duration resend_timeout, size_t& free_size);
  // Of an unacknowledged message in `unacknowledged_`, or of their end.
  size_t GetOffset(size_t index) const {
    return index < offsets_.size() ? offsets_[index] - acknowledged_size_ : unacknowledged_.size();
  }
  size_t GetSize(size_t index) const { return GetOffset(index + 1) - GetOffset(index); }
  // Packs the sent messages from index `first` on, as far as they fit into `buffer`.
  ControlSegment PackMessages(size_t first, MutableByteView buffer) const;
  void HoldSegment(const ControlSegment& segment);
  void ApplyAcknowledgement(TimePoint now, uint32_t acknowledged_count);

  Bytes unacknowledged_;         // Consecutive messages.
  std::vector<size_t> offsets_;  // Of each of them in the whole stream.
  size_t acknowledged_size_ = 0;
  size_t window_size_ = kMaxWindowSize;  // Grows by each acknowledged byte.
  uint32_t acknowledged_count_ = 0;
  uint32_t in_flight_count_ = 0;           // The prefix of `unacknowledged_` that was sent.
  std::array<uint32_t, 3> sent_counts_{};  // After the last calls of MakeRedundantSegment.
  uint32_t received_count_ = 0;
  std::map<uint32_t, Bytes> held_;  // By the index of the first message.
  TimePoint progress_time_{};       // The last acknowledgement, or the first send after it.
  Duration resend_timeout_{};
};

}  // namespace localemix
