#pragma once

#include <algorithm>
#include <cstring>
#include <vector>

#include "protocol/handshake.h"

namespace localemix {

// Detects replayed HelloReplies, which have no packet numbers.
class ReplyFilter {
 public:
  // `reply` is the authenticated content of `datagram`. Returns false for a replay.
  bool AdmitReply(TimePoint arrival, ByteView datagram, const HelloReply& reply) {
    const TimePoint oldest_time = arrival - kMaxRoundTrip;
    if (reply.client_time < oldest_time || reply.client_time > arrival + kMaxRoundTrip)
      return false;
    std::erase_if(entries_, [&](const Entry& entry) { return entry.client_time < oldest_time; });
    Entry entry{reply.client_time};
    std::memcpy(&entry.tag, datagram.last(sizeof(entry.tag)).data(), sizeof(entry.tag));
    if (std::ranges::find(entries_, entry) != entries_.end()) return false;
    entries_.push_back(entry);
    return true;
  }

 private:
  static constexpr Duration kMaxRoundTrip = 10s;

  struct Entry {
    TimePoint client_time{};
    uint64_t tag = 0;  // The end of the authentication tag.
    bool operator==(const Entry&) const = default;
  };

  std::vector<Entry> entries_;
};

}  // namespace localemix
