#pragma once

#include <mutex>

#include "loadtest/bundle_stream.h"
#include "loadtest/emulator_thread.h"
#include "loadtest/host_layout.h"
#include "net/udp_socket.h"
#include "protocol/clock_sync.h"
#include "testbed/delay_queue.h"

namespace localemix {

// Carries emulated datagrams between load hosts, and keeps this host's RunClock in step with the
// first host's. Datagrams for one host wait for each other during a part of their injected delay
// and travel in one UDP bundle, so the packet rate between hosts hardly depends on the load.
// Where that rate reaches its limit, bundles wait longer, which counts as the emulator's lateness.
// Thread-safe.
class HostTunnel final : public LinkSink {
 public:
  struct Statistics {
    Duration clock_error{};     // The bound on this host's offset from the first, since LockClock.
    uint64_t lost_bundles = 0;  // Of those for this host.
    uint64_t sent_packets = 0;
    LOCALEMIX_FIELDS(clock_error, lost_bundles, sent_packets)
  };

  HostTunnel(const RunPlan& plan, const HostLayout& hosts, RunClock& clock);

  // Does nothing if there is one host.
  Result<> Start();
  // Waits until the clock is synchronized. From then on it is slewed, not stepped.
  Result<> LockClock();

  // Times are on the RunClock.
  void ForwardDatagram(const LinkDatagram& datagram) override;
  // Each replaces `batch` with the datagrams that have arrived for one local thread.
  void TakeGroupBatch(EndpointId group, Bytes& batch) {
    TakeBatch(group_inboxes_[ToInteger(group)], batch);
  }
  void TakeRelayBatch(size_t thread_index, Bytes& batch) {
    TakeBatch(relay_inboxes_[thread_index], batch);
  }

  Statistics GetStatistics() const { return {clock_error_, lost_bundles_, sent_packets_}; }
  void ResetPacketCount() { sent_packets_ = 0; }

 private:
  struct alignas(64) Buffer {
    std::mutex mutex;
    Bytes batch;
    std::atomic<Duration> departure_time = kNever;
    BundleSender sender;  // Unused in an inbox.
  };

  void TakeBatch(Buffer& inbox, Bytes& batch);
  Duration GetDepartureTime(const LinkDatagram& datagram) const;
  void AppendToBundle(size_t host_index, const LinkDatagram& datagram, Duration departure_time);
  void SendBundle(size_t host_index);  // The caller holds the bundle's mutex.
  Duration ExchangeBundles();
  void SendDueBundles(Duration now);
  void ReceiveBundles();
  void SendPacket(size_t host_index, ByteView packet);
  void RequestMissingBundles();
  // Returns the datagrams of a new bundle, and answers a request.
  ByteView ReadTrailer(ByteView bundle);
  void SendClockSample(size_t host_index);
  void ReceiveClockSample(const LinkDatagram& datagram);

  const RunPlan& plan_;
  const HostLayout& hosts_;
  RunClock& clock_;
  std::optional<UdpSocket> socket_;
  std::vector<Buffer> bundles_;        // By host.
  std::vector<Buffer> group_inboxes_;  // By endpoint.
  std::vector<Buffer> relay_inboxes_;  // By thread.
  // The lowest delay from a site to any bot of a group, by the group's endpoint and then by site.
  std::vector<std::array<Duration, kMaxSites>> min_downlink_delays_;
  std::vector<ClockSync> clock_syncs_;  // By host.
  TimePoint next_sample_time_{};
  std::atomic<int> clock_sample_count_ = 0;
  std::atomic<bool> is_clock_locked_ = false;
  std::atomic<Duration> clock_error_{};
  std::vector<BundleReceiver> receivers_;  // By host.
  Duration next_request_time_ = -kNever;
  std::atomic<uint64_t> lost_bundles_ = 0;
  std::atomic<uint64_t> sent_packets_ = 0;
  Duration budget_time_ = -kNever;  // Until then, the packet rate's limit is used up.
  size_t next_request_host_ = 0;
  Bytes receive_buffer_;
  EmulatorThread thread_;
};

}  // namespace localemix
