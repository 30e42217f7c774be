#pragma once

#include <sys/socket.h>

#include <array>
#include <atomic>
#include <mutex>

#include "net/socket_address.h"

namespace localemix {

// Numbers the host's addresses at which wildcard sockets have received datagrams. The number is the
// source's Address::local_index, so a reply leaves from the address that the sender used without
// any state for each sender. Thread-safe, and lock-free for a known address.
class LocalAddressTable {
 public:
  static constexpr size_t kControlSize = CMSG_SPACE(sizeof(in6_pktinfo));

  // `control` is a received IP_PKTINFO or IPV6_PKTINFO message. Returns 0 if the table is full.
  uint8_t FindOrAddAddress(const cmsghdr& control);
  // Makes `header` leave from address number `index`. For 0, the kernel chooses.
  void SetSourceAddress(uint8_t index, msghdr& header);

 private:
  struct Entry {
    alignas(cmsghdr) std::array<uint8_t, kControlSize> control{};  // As sendmsg takes it.
    size_t size = 0;
    bool operator==(const Entry&) const = default;
  };

  static Entry MakeEntry(const cmsghdr& control);
  uint8_t FindIndex(const Entry& entry) const;

  std::mutex mutex_;  // Serializes additions.
  std::atomic<size_t> count_ = 1;
  std::array<Entry, UINT8_MAX + 1> entries_;
};

}  // namespace localemix
