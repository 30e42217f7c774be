#pragma once

#include <array>
#include <atomic>
#include <optional>
#include <utility>
#include <vector>

#include "net/udp_socket.h"

namespace localemix {

struct UdpSinkCounters {
  uint64_t sent_datagrams = 0;
  uint64_t expired_datagrams = 0;  // Dropped because of their deadline.
  uint64_t failed_datagrams = 0;   // Refused by the kernel: a full buffer, or no route.
};

// Batches datagrams into sendmmsg calls. No call starts after the deadline of a datagram in it,
// even if the thread is paused right before the call. Each datagram with a deadline starts a new
// call. Use it from one thread at a time.
class UdpSink final : public DatagramSink {
 public:
  // A datagram is dropped this long before its deadline, which leaves time for the call itself.
  static constexpr Duration kDeadlineMargin = 2ms;

  // `socket` stays open while the sink is in use.
  explicit UdpSink(const UdpSocket& socket)
      : descriptor_(socket.GetDescriptor()),
        address_table_(socket.GetAddressTable()),
        xdp_sender_(socket.GetXdpSender()) {}

  // Flushes when the batch is full.
  void SendBefore(const Address& destination, ByteView datagram, TimePoint deadline) override;
  // Uses UDP segmentation offload (GSO) for datagrams of one size, or a shorter last one.
  void SendSegment(const Address& destination, ByteView datagram) override;
  void Flush() override;

  std::optional<TimePoint> TakeMissedDeadline() override {
    return std::exchange(missed_deadline_, {});
  }

  // Any thread may call this.
  UdpSinkCounters GetCounters() const { return {sent_count_, expired_count_, failed_count_}; }

 private:
  struct Entry {
    TimePoint deadline;
    iovec vector;
    SocketAddress destination;
    uint8_t local_index;
    bool joins_previous;  // It is a further segment of the previous entry's message.

    bool HasDeadline() const { return deadline + kDeadlineMargin != kDistantFuture; }
  };

  // The latest message, while further segments may join it.
  struct OpenMessage {
    Address destination;
    size_t segment_size;
    size_t segment_count;
  };

  void AddEntry(const Address& destination, ByteView datagram, TimePoint deadline);
  // Makes at most one system call. Returns the entries that are still to be sent.
  std::span<Entry> SendEntries(std::span<Entry> entries);
  bool CanSegment(const Address& destination);
  // Splits `entries`, which are one message, and stops segmentation for its destination.
  void RecordSegmentationRefusal(std::span<Entry> entries);
  void RecordMissedDeadline(const Entry& entry);

  int descriptor_;
  std::shared_ptr<LocalAddressTable> address_table_;
  std::shared_ptr<XdpSender> xdp_sender_;
  size_t entry_count_ = 0;
  size_t payload_size_ = 0;
  std::atomic<uint64_t> sent_count_ = 0;
  std::atomic<uint64_t> expired_count_ = 0;
  std::atomic<uint64_t> failed_count_ = 0;
  std::optional<TimePoint> missed_deadline_;
  std::optional<OpenMessage> open_message_;
  // The destinations for which the kernel has refused segmentation, until `refusal_expiry_`.
  std::vector<Address> unsegmented_destinations_;
  TimePoint refusal_expiry_ = kDistantPast;
  std::array<Entry, kDatagramBatchSize> entries_;
  std::array<uint8_t, kDatagramBatchSize * kMaxDatagramSize> payloads_;
};

}  // namespace localemix
