#include "net/udp_sink.h"

#include <algorithm>

#include "net/clock.h"
#include "net/deadline_send.h"

namespace localemix {

void UdpSink::SendBefore(const Address& destination, ByteView datagram, TimePoint deadline) {
  LOCALEMIX_CHECK(datagram.size() <= kMaxDatagramSize);
  uint8_t* const payload = payloads_.data() + payload_size_;
  std::copy(datagram.begin(), datagram.end(), payload);
  payload_size_ += datagram.size();
  entries_[entry_count_++] = {.deadline = deadline - kDeadlineMargin,
                              .vector = {payload, datagram.size()},
                              .destination = ToSocketAddress(destination),
                              .local_index = destination.local_index};
  if (entry_count_ == entries_.size()) Flush();
}

void UdpSink::Flush() {
  std::span<Entry> entries = std::span(entries_).first(entry_count_);
  while (!entries.empty()) entries = SendEntries(entries);
  entry_count_ = 0;
  payload_size_ = 0;
}

std::span<UdpSink::Entry> UdpSink::SendEntries(std::span<Entry> entries) {
  const TimePoint now = ReadClock();
  const auto live_end = std::remove_if(entries.begin(), entries.end(), [&](const Entry& entry) {
    if (entry.deadline > now) return false;
    missed_deadline_ =
        std::max(missed_deadline_.value_or(kDistantPast), entry.deadline + kDeadlineMargin);
    return true;
  });
  expired_count_ += entries.end() - live_end;
  entries = {entries.begin(), live_end};
  if (entries.empty()) return entries;

  std::array<mmsghdr, kDatagramBatchSize> messages;
  TimePoint deadline = kDistantFuture;
  for (size_t index = 0; index < entries.size(); ++index) {
    Entry& entry = entries[index];
    messages[index].msg_hdr = {.msg_name = &entry.destination,
                               .msg_namelen = sizeof(entry.destination),
                               .msg_iov = &entry.vector,
                               .msg_iovlen = 1};
    if (address_table_)
      address_table_->SetSourceAddress(entry.local_index, messages[index].msg_hdr);
    deadline = std::min(deadline, entry.deadline);
  }
  const int sent_count =
      SendMessagesBefore(descriptor_, std::span(messages).first(entries.size()), deadline);
  if (sent_count < 0) {
    ++failed_count_;
    return entries.subspan(1);
  }
  sent_count_ += sent_count;
  return entries.subspan(sent_count);
}

}  // namespace localemix
