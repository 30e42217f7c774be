#pragma once

#include "loadtest/duration_histogram.h"
#include "loadtest/emulator_thread.h"
#include "loadtest/host_layout.h"
#include "net/udp_sink.h"

namespace localemix {

// Measures the round trips to the next three hosts under about the packet rate of a HostTunnel.
// Every host runs one at the same time.
class NetworkProbe {
 public:
  struct Path {
    Address address;
    uint64_t request_count = 0;
    DurationHistogram round_trips;

    double GetLossPercent() const;
  };

  // Sends for `duration`, and answers until its destruction.
  NetworkProbe(const HostConfig& config, UdpSocket socket, Duration duration);

  // Without other hosts, the result has no samples.
  Path FindBestPath();

 private:
  void SendDueDatagrams();
  void ReceiveDatagram(const ReceivedDatagram& datagram);

  const HostConfig& config_;
  UdpSocket socket_;
  UdpSink sink_{socket_};
  ReceiveBuffer buffer_;
  std::vector<Path> paths_;
  TimePoint next_send_time_;
  TimePoint end_time_;
  uint64_t sent_count_ = 0;
  EmulatorThread thread_;
};

}  // namespace localemix
