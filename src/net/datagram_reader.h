#pragma once

#include <deque>
#include <vector>

#include "base/worker_pool.h"
#include "net/udp_socket.h"

namespace localemix {

// Passes a socket's datagrams to a Node. The system calls and Node::PrepareDatagram, which together
// are most of the cost, run on as many workers as the traffic justifies.
class DatagramReader {
 public:
  DatagramReader(UdpSocket& socket, WorkerPool& workers) : socket_(socket), workers_(workers) {}

  // Reads the backlog as of `now`, and no further, so that a flood cannot starve Node::Poll.
  // Returns the number of datagrams.
  size_t ReadDatagrams(Node& node, TimePoint now);

 private:
  struct Batch {
    ReceiveBuffer buffer;
    std::span<ReceivedDatagram> datagrams;
  };

  // Fills `datagrams_`, in the order of arrival. Returns false if that has emptied the socket.
  bool ReadBatches(const Node& node, size_t batch_count);

  UdpSocket& socket_;
  WorkerPool& workers_;
  std::deque<Batch> batches_;
  std::vector<const ReceivedDatagram*> datagrams_;
  size_t previous_count_ = 0;
};

}  // namespace localemix
