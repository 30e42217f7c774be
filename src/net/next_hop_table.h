#pragma once

#include <netinet/in.h>

#include <array>
#include <optional>
#include <string>
#include <unordered_map>

#include "base/time.h"
#include "net/file_descriptor.h"

namespace localemix {

// The destination's MAC address, then the source's, as in an Ethernet header.
using MacAddresses = std::array<uint8_t, 12>;

// Caches the kernel's IPv4 routes and neighbours for one Ethernet interface. Not thread-safe.
class NextHopTable {
 public:
  static Result<NextHopTable> Open(const std::string& interface_name);

  unsigned GetInterfaceIndex() const { return interface_index_; }
  // Returns nullopt if the kernel must send the datagram: its route uses another interface, its
  // next hop is unresolved, or its entry was due for a refresh. The last keeps ARP entries alive.
  std::optional<MacAddresses> FindAddresses(TimePoint now, in_addr source, in_addr destination);

 private:
  struct Entry {
    TimePoint expiry_time = kDistantPast;
    std::optional<MacAddresses> addresses;
  };

  std::optional<in_addr> QueryNextHop(in_addr source, in_addr destination) const;
  std::optional<MacAddresses> QueryAddresses(in_addr next_hop) const;

  std::string interface_name_;
  unsigned interface_index_ = 0;
  FileDescriptor route_socket_;
  FileDescriptor ioctl_socket_;
  Duration entry_lifetime_ = 1s;  // A changed route is followed within this time.
  TimePoint sweep_time_ = kDistantPast;
  std::unordered_map<uint64_t, Entry> entries_;  // By source and destination.
};

}  // namespace localemix
