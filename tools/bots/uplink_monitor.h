#pragma once

#include <array>
#include <vector>

#include "base/prefetch.h"
#include "protocol/packet.h"
#include "testbed/traffic_counts.h"

namespace localemix {

// Measures the peaks of what one client sends, from its datagrams alone.
class UplinkMonitor {
 public:
  // `time` never decreases. `size` is the UDP payload.
  void AddDatagram(Duration time, ConnectionId connection_id, size_t size);
  UplinkPeaks ComputePeaks() const;
  void PrefetchState() const {
    if (!spans_.empty()) PrefetchObject(spans_.back());
  }

 private:
  // A second is a window of this many bins, which slides by one bin.
  static constexpr int kBinCount = 20;

  struct Bin {
    uint32_t packet_count = 0;
    uint32_t byte_count = 0;
  };

  // An attachment counts as open from its first datagram to its last. Both are indexes, because a
  // late bot sends the datagrams of several steps at one time.
  struct AttachmentSpan {
    ConnectionId connection_id{};
    uint64_t start = 0;
    uint64_t end = 0;
  };

  std::array<Bin, kBinCount> bins_{};
  Bin window_;  // The sum of `bins_`.
  size_t bin_index_ = 0;
  Duration bin_end_ = Duration::min() / 2;
  UplinkPeaks peaks_;
  uint64_t datagram_count_ = 0;
  std::vector<AttachmentSpan> spans_;  // The most recently used is last.
};

}  // namespace localemix
