#pragma once

#include <memory>

#include "loadtest/host_layout.h"
#include "net/udp_socket.h"

namespace localemix {

struct CapturedDatagram {
  TimePoint send_time{};  // The kernel stamps a datagram inside the sender's system call.
  Address source;
  EndpointId destination{};
  ByteView data;
};

// One thread's access to the local servers. It stands for any virtual address, so that one system
// call serves many links. Not thread-safe.
class LinkPort {
 public:
  virtual ~LinkPort() = default;

  // Returns the thread's share of what servers have sent to virtual addresses, valid until the next
  // call. Fewer than kDatagramBatchSize are all that there is.
  virtual std::span<const CapturedDatagram> ReceiveBatch() = 0;
  // Flushes when the batch is full.
  virtual void SendDatagram(EndpointId source, const Address& destination, ByteView data) = 0;
  virtual void Flush() = 0;
  // In both directions, since construction.
  virtual uint64_t CountDrops() = 0;
};

struct LinkPorts {
  uint16_t udp_port = 0;  // Of every virtual address.
  // By HostLayout::GetThreadIndex. Bot threads have one only on a single host.
  std::vector<std::unique_ptr<LinkPort>> ports;
};

// A datagram for another host reaches the relay thread that serves that host. Those for local
// servers are spread over the relay threads by link.
Result<LinkPorts> OpenLinkPorts(const RunPlan& plan, const HostLayout& hosts);

}  // namespace localemix
