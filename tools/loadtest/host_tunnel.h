#pragma once

#include "loadtest/bundle_stream.h"
#include "loadtest/emulation_quality.h"
#include "loadtest/host_context.h"
#include "net/udp_socket.h"

namespace localemix {

// Carries emulated datagrams to and from the load hosts that one relay thread serves. Datagrams
// for one host wait for each other during a part of their injected delay and travel in one UDP
// bundle, so the packet rate between hosts hardly depends on the load. Where that rate reaches its
// limit, bundles wait longer, which counts as the emulator's lateness. Times are on the RunClock.
// Not thread-safe.
class HostTunnel {
 public:
  // Returns a socket for each relay thread, which receives from the hosts that the thread serves.
  static Result<std::vector<UdpSocket>> BindSockets(const HostLayout& hosts);

  // Updates the fields of `quality` that concern bundles.
  HostTunnel(HostContext& context, size_t relay_index, UdpSocket socket, EmulationQuality& quality);

  // The relay thread serves the host of `datagram.destination`.
  void SendDatagram(Duration now, const LinkDatagram& datagram);
  // Sends the bundles that are due, and requests the missing ones.
  void SendDueBundles(Duration now);
  // Passes each datagram that has arrived to `sink`.
  void ReceiveBundles(LinkSink& sink);

 private:
  struct Peer {
    size_t host_index = 0;
    Bytes bundle;  // Starts with space for the header.
    Duration departure_time = kNever;
    int empty_count = 0;  // Of the bundles since the last with a datagram.
    BundleSender sender;
    BundleReceiver receiver;
  };

  Peer& GetPeer(size_t host_index) { return peers_[host_index / hosts_.GetRelayCount()]; }
  Duration GetArrivalTime(const LinkDatagram& datagram) const;
  void SendBundle(Duration now, Peer& peer);
  void SendClockSample(Duration now, Peer& peer);
  void SendPacket(const Peer& peer, ByteView packet);
  void RequestMissingBundles(Duration now);
  void RepeatBundle(TimePoint now, const Peer& peer, uint64_t number);
  void ReceiveBundle(TimePoint arrival, ByteView bundle, LinkSink& sink);

  HostContext& context_;
  const HostLayout& hosts_;
  size_t relay_index_;
  UdpSocket socket_;
  EmulationQuality& quality_;
  std::vector<Peer> peers_;
  std::vector<Peer*> due_peers_;
  // The lowest delay from a site to any bot of a group, by the group's endpoint and then by site.
  std::vector<std::array<Duration, kMaxSites>> min_downlink_delays_;
  TimePoint next_sample_time_{};
  TimePoint next_request_time_{};
  TimePoint repeat_budget_time_{};
  size_t next_request_index_ = 0;
  uint64_t lost_count_ = 0;
  Duration budget_time_ = -kNever;  // Until then, the packet rate's limit is used up.
  Bytes receive_buffer_;
  UnixTime clock_origin_ = ReadClockOrigin();
};

}  // namespace localemix
