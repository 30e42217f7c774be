#pragma once

#include <vector>

#include "base/worker_pool.h"
#include "net/udp_socket.h"

namespace localemix {

// Passes the datagrams of a group of sockets to a Node. The system calls and Node::PrepareDatagram,
// which together are most of the cost, run on as many workers as the traffic justifies.
class DatagramReader {
 public:
  // Clients whose keepalives stop send more, so a long backlog must not delay Node::Poll.
  static constexpr Duration kMaxReadTime = 20ms;

  DatagramReader(std::span<UdpSocket> sockets, WorkerPool& workers)
      : sockets_(sockets), workers_(workers), batches_(sockets.size()) {}

  // Reads the backlog as of `now`, for at most 20 ms, so that a flood cannot starve Node::Poll.
  // Returns the number of datagrams.
  size_t ReadDatagrams(Node& node, TimePoint now);

 private:
  struct Batch {
    ReceiveBuffer buffer;
    std::span<ReceivedDatagram> datagrams;
  };

  void ReadBatches(const Node& node, size_t expected_count);
  // Fills `merged_`, in the order of arrival.
  void MergeBatches();

  std::span<UdpSocket> sockets_;
  WorkerPool& workers_;
  std::vector<Batch> batches_;  // By socket.
  std::vector<ReceivedDatagram> merged_;
  size_t previous_count_ = 0;
};

}  // namespace localemix
