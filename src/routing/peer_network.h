#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>

#include "base/node.h"
#include "protocol/key_ring.h"
#include "protocol/member.h"
#include "protocol/packet.h"
#include "protocol/site_delays.h"

namespace localemix {

enum class PeerChannel : uint8_t {
  kVoice,
  kSubscription,
  kLease,   // Releases.
  kLogin,   // Evictions.
  kMap,     // Map replication.
  kReport,  // Load, positions and latency for the controller.
  kMaxValue = kReport,
};

inline constexpr size_t kMaxPeerMessageSize = 1080;

struct PeerNetworkConfig {
  NodeId node_id{};
  KeyRing keys;
  UnixTime clock_origin{};  // The wall-clock time at TimePoint{}.
  uint64_t seed = 0;        // Differs at every start.
  const Cipher* cipher = &GetDefaultCipher();
};

struct PeerCounters {
  uint64_t sent_packets = 0;
  uint64_t received_packets = 0;
  uint64_t inter_site_bytes = 0;  // Sent.
  PacketErrorCounts dropped_packets;
};

// One server's authenticated links to the others: batching, reliable delivery, clock offsets,
// delays and failure detection.
class PeerNetwork : public Node {
 public:
  using Handler = std::function<void(TimePoint arrival, NodeId sender, ByteView message)>;

  PeerNetwork(const PeerNetworkConfig& config, DatagramSink& sink);
  ~PeerNetwork() override;

  void SetHandler(PeerChannel channel, Handler handler);
  void SetKeys(const KeyRing& keys);
  // May include this node. A sender outside the list that has a valid key is accepted too, and
  // is answered at its source address.
  void SetMembers(std::span<const Member> members);
  // Every packet cites `epoch` in its header.
  void SetEpoch(Epoch epoch);
  Epoch GetHighestCitedEpoch() const;

  // At most kMaxPeerMessageSize bytes, at most once. Leaves with the next Poll.
  void SendMessage(NodeId destination, PeerChannel channel, ByteView message);
  // Any size up to 64 MiB, in order for each destination and channel. Lost only if either end
  // restarts, or the destination stays unreachable for seconds.
  void SendReliableMessage(NodeId destination, PeerChannel channel, ByteView message);

  void ReceiveDatagram(TimePoint arrival, const Address& source, ByteView datagram) override;
  TimePoint Poll(TimePoint now) override;

  // True for this node, and for a peer whose link works in both directions.
  bool IsReachable(NodeId node) const;
  // True while most of the other sites are unreachable.
  bool IsIsolated() const;
  // Nullopt until a round trip with `node` has completed.
  std::optional<TimePoint> ToLocalTime(NodeId node, TimePoint remote_time) const;
  // This site's row is measured here; peers supply the others.
  const SiteMatrix& GetSiteMatrix() const;
  const PeerCounters& GetCounters() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace localemix
