#include "net/udp_sink.h"

#include <netinet/udp.h>

#include <algorithm>
#include <cerrno>
#include <cstring>

#include "net/clock.h"
#include "net/deadline_send.h"
#include "net/xdp_sender.h"

namespace localemix {
namespace {

// A message must fit into one IP packet of 64 KiB.
constexpr size_t kMaxSegmentCount = 48;
// A route that refuses segmentation may be replaced.
constexpr Duration kRefusalLifetime = 10s;

// The UDP_SEGMENT control message.
class SegmentControl {
 public:
  // Makes the kernel split the payload of `header` into datagrams of its current size.
  void AttachToMessage(msghdr& header) {
    const auto segment_size = static_cast<uint16_t>(header.msg_iov->iov_len);
    const cmsghdr control{CMSG_LEN(sizeof(segment_size)), SOL_UDP, UDP_SEGMENT};
    std::memcpy(bytes_.data(), &control, sizeof(control));
    std::memcpy(&bytes_[CMSG_LEN(0)], &segment_size, sizeof(segment_size));
    header.msg_control = bytes_.data();
    header.msg_controllen = control.cmsg_len;
  }

 private:
  alignas(cmsghdr) std::array<uint8_t, CMSG_SPACE(sizeof(uint16_t))> bytes_;
};

// The route has no checksum offload, uses IPsec, or has an MTU below the segment size.
bool IsSegmentationError(int error) { return error == EIO || error == EINVAL || error == EMSGSIZE; }

}  // namespace

void UdpSink::SendBefore(const Address& destination, ByteView datagram, TimePoint deadline) {
  open_message_.reset();
  AddEntry(destination, datagram, deadline);
}

void UdpSink::SendSegment(const Address& destination, ByteView datagram) {
  // A source address takes the message's only control message.
  if (destination.local_index != 0 || datagram.empty() || !CanSegment(destination))
    return Send(destination, datagram);
  if (!open_message_ || open_message_->destination != destination ||
      open_message_->segment_size < datagram.size())
    open_message_ = {
        .destination = destination, .segment_size = datagram.size(), .segment_count = 0};
  const bool is_last_segment = ++open_message_->segment_count == kMaxSegmentCount ||
                               datagram.size() < open_message_->segment_size;
  AddEntry(destination, datagram, kDistantFuture);
  if (is_last_segment) open_message_.reset();
}

void UdpSink::AddEntry(const Address& destination, ByteView datagram, TimePoint deadline) {
  LOCALEMIX_CHECK(datagram.size() <= kMaxDatagramSize);
  uint8_t* const payload = payloads_.data() + payload_size_;
  std::copy(datagram.begin(), datagram.end(), payload);
  payload_size_ += datagram.size();
  entries_[entry_count_++] = {.deadline = deadline - kDeadlineMargin,
                              .vector = {payload, datagram.size()},
                              .destination = ToSocketAddress(destination),
                              .local_index = destination.local_index,
                              .joins_previous = open_message_ && open_message_->segment_count > 1};
  if (entry_count_ == entries_.size()) Flush();
}

void UdpSink::Flush() {
  std::span<Entry> entries = std::span(entries_).first(entry_count_);
  while (!entries.empty()) entries = SendEntries(entries);
  entry_count_ = 0;
  payload_size_ = 0;
  open_message_.reset();
}

std::span<UdpSink::Entry> UdpSink::SendEntries(std::span<Entry> entries) {
  const TimePoint now = ReadClock();
  const auto live_end = std::remove_if(entries.begin(), entries.end(), [&](const Entry& entry) {
    if (entry.deadline > now) return false;
    RecordMissedDeadline(entry);
    return true;
  });
  expired_count_ += entries.end() - live_end;
  entries = {entries.begin(), live_end};
  if (entries.empty()) return entries;

  std::array<mmsghdr, kDatagramBatchSize> messages;
  std::array<iovec, kDatagramBatchSize> vectors;
  std::array<SegmentControl, kDatagramBatchSize> controls;
  std::array<size_t, kDatagramBatchSize + 1> first_indices;  // Of each message, in `entries`.
  size_t message_count = 0;
  size_t entry_count = entries.size();
  TimePoint deadline = kDistantFuture;
  for (size_t index = 0; index < entries.size(); ++index) {
    Entry& entry = entries[index];
    // sendmmsg yields the CPU between messages, so only its first may have a deadline.
    if (index > 0 && entry.HasDeadline() && !xdp_sender_) {
      entry_count = index;
      break;
    }
    deadline = std::min(deadline, entry.deadline);
    if (entry.joins_previous && message_count > 0) {
      msghdr& header = messages[message_count - 1].msg_hdr;
      if (header.msg_control == nullptr) controls[message_count - 1].AttachToMessage(header);
      header.msg_iov->iov_len += entry.vector.iov_len;
      continue;
    }
    first_indices[message_count] = index;
    vectors[message_count] = entry.vector;
    msghdr& header = messages[message_count].msg_hdr;
    header = {.msg_name = &entry.destination,
              .msg_namelen = sizeof(entry.destination),
              .msg_iov = &vectors[message_count],
              .msg_iovlen = 1};
    if (address_table_) address_table_->SetSourceAddress(entry.local_index, header);
    ++message_count;
  }
  first_indices[message_count] = entry_count;
  const std::span batch = std::span(messages).first(message_count);
  const int result = xdp_sender_ ? xdp_sender_->SendMessagesBefore(descriptor_, batch, deadline)
                                 : SendMessagesBefore(descriptor_, batch, deadline);
  if (result >= 0) {
    sent_count_ += first_indices[result];
    return entries.subspan(first_indices[result]);
  }
  if (first_indices[1] > 1 && IsSegmentationError(-result)) {
    RecordSegmentationRefusal(entries.first(first_indices[1]));
    return entries;
  }
  ++failed_count_;
  RecordMissedDeadline(entries.front());
  return entries.subspan(1);
}

bool UdpSink::CanSegment(const Address& destination) {
  if (!unsegmented_destinations_.empty() && ReadClock() >= refusal_expiry_)
    unsegmented_destinations_.clear();
  return std::ranges::count(unsegmented_destinations_, destination) == 0;
}

void UdpSink::RecordSegmentationRefusal(std::span<Entry> entries) {
  for (Entry& entry : entries) entry.joins_previous = false;
  const Address destination = FromSocketAddress(entries.front().destination);
  if (!CanSegment(destination)) return;
  if (unsegmented_destinations_.empty()) refusal_expiry_ = ReadClock() + kRefusalLifetime;
  unsegmented_destinations_.push_back(destination);
}

void UdpSink::RecordMissedDeadline(const Entry& entry) {
  if (!entry.HasDeadline()) return;
  const TimePoint deadline = entry.deadline + kDeadlineMargin;
  missed_deadline_ = std::max(missed_deadline_.value_or(kDistantPast), deadline);
}

}  // namespace localemix
