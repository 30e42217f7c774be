#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/bytes.h"
#include "checker/frame_arrivals.h"

namespace localemix {

// Records the voice frames in the peer packets that one server reads, and the gateways to which it
// sends frames. The packets must use ChecksumCipher, which leaves their bodies readable.
class FrameArrivalTap {
 public:
  // `seed` is the run's, as for FrameSchedule.
  FrameArrivalTap(uint64_t seed, NodeId node_id) : seed_(seed), node_id_(node_id) {}

  void TapDatagram(Duration read_time, ByteView datagram);
  void TapSentDatagram(ByteView datagram);
  void AppendArrivals(FrameArrivals& arrivals) const;
  void AppendGatewayRoutes(GatewayRoutes& routes) const;

 private:
  struct Stream {
    std::vector<ArrivalRun> runs;
    Duration min_transit{};  // Of the last run.
  };

  void RecordFrame(Duration read_time, PlayerId speaker_id, uint32_t sequence);

  uint64_t seed_;
  NodeId node_id_;
  absl::flat_hash_map<PlayerId, Stream> streams_;
  GatewayRoutes gateway_routes_;
};

}  // namespace localemix
