#pragma once

// The types that PeerNetwork shares with its parts.

#include "base/clock_origin.h"
#include "protocol/key_ring.h"
#include "protocol/packet.h"

namespace localemix {

// A server acknowledges and discards the messages of a channel that it does not know.
enum class PeerChannel : uint8_t {
  kVoice,
  kSubscription,
  kLease,           // Releases.
  kLogin,           // Evictions.
  kMap,             // Map replication.
  kReport,          // Load, positions and latency for the controller.
  kAdmin,           // Requests that a controller forwards to the leader.
  kDrain,           // The sender is shutting down or waits for the map, whatever the map says.
  kMember,          // A serving mixer's own Member, for a peer that has no map.
  kCapacity,        // The sender's free capacity.
  kBlockList,       // The block lists that voice frames name.
  kOutage,          // Speech that no watermark has listed.
  kPlayerState,     // The StateRecords of players, and queries for them.
  kUsedToken,       // Tokens that a kick must refuse although they seem to be issued after it.
  kTelemetry,       // What clients measure, and players' histories.
  kRecording,       // The speech that mixers keep for moderators.
  kChannelVoice,    // The frames of voice channels.
  kChannelControl,  // Their subscriptions and evidence.
};

// One event sends a reliable message on these channels to many mixers. So their records are paced,
// and share packets to a gateway in each site.
constexpr bool IsBundledChannel(PeerChannel channel) {
  return channel == PeerChannel::kSubscription || channel == PeerChannel::kOutage ||
         channel == PeerChannel::kLogin || channel == PeerChannel::kPlayerState ||
         channel == PeerChannel::kUsedToken || channel == PeerChannel::kChannelControl;
}

inline constexpr size_t kMaxPeerMessageSize = 1076;
inline constexpr size_t kMaxReliableMessageSize = size_t{64} << 20;

// When an entry of the voice channel leaves. It leaves earlier with any other packet of its link.
struct VoiceSchedule {
  TimePoint send_time = kDistantPast;
  // While a relay is preferred to a working direct path, a copy takes that path at this time, so
  // that the entry survives the relay's failure. The receiver skips most copies of entries that it
  // has.
  TimePoint copy_time = kDistantFuture;
  // Another mixer sends the frame on a faster route, so only that copy is needed, and no relay.
  bool is_backup = false;
};

struct PeerNetworkConfig {
  NodeId node_id{};
  KeyRing keys;
  ClockOrigin clock_origin;
  uint64_t seed = 0;  // Differs at every start, or nonces repeat.
  const Cipher* cipher = &GetDefaultCipher();

  UnixTime ToUnixTime(TimePoint time) const { return clock_origin.ToUnixTime(time); }
};

struct PeerCounters {
  uint64_t sent_packets = 0;
  uint64_t received_packets = 0;
  uint64_t heartbeat_packets = 0;  // Sent with no message in them.
  uint64_t relayed_packets = 0;    // Sent on behalf of another server.
  uint64_t sent_bytes = 0;
  uint64_t inter_site_bytes = 0;         // Sent.
  uint64_t received_stream_records = 0;  // Segments and acknowledgements, also as a gateway.
  uint64_t delivered_reliable_bytes = 0;
  uint64_t retransmitted_segments = 0;
  uint64_t refused_segments = 0;  // Of other servers, by a gateway whose link is congested.
  uint64_t delayed_packets = 0;   // Held back by a link's CongestionController.
  uint64_t skipped_copies = 0;    // Received packets with a CopyRecord whose originals had arrived.
  PacketErrorCounts dropped_packets;
};

enum class PeerStatus : uint8_t {
  kConnecting,  // The first handshake is in progress.
  kReachable,   // The link works in both directions, directly or through a relay.
  kSuspected,   // Heartbeats have stopped. Messages are still sent.
  kFailed,      // Probes have gone unanswered too. Only probes are sent.
};

// The packet that carried a message.
struct PeerPacketInfo {
  TimePoint arrival{};
  NodeId sender{};
  NodeId relay{};           // kNoNode on the direct path.
  Duration clock_offset{};  // The sender's clock minus the local clock.
  Duration direct_delay{};  // One-way, of the direct path from the sender. 0 if unmeasured.
  Duration route_delay{};   // One-way, of the packet's path, without the wait in its queues.
  Duration transit{};       // From the packet's stamp until `arrival`. 0 for a routed record.
};

// Receives the events of every link. Its functions may send messages.
class PeerObserver {
 public:
  virtual ~PeerObserver() = default;

  // A handshake has completed. `peer` knows nothing that was sent in an earlier session.
  virtual void HandleSessionStart(NodeId peer) = 0;
  // `peer` has restarted or stayed unreachable. Unacknowledged reliable messages are dropped.
  virtual void HandleSessionEnd(NodeId peer) = 0;
  virtual void HandleStatusChange(NodeId peer, PeerStatus status) = 0;
};

}  // namespace localemix
