#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>

#include "base/node.h"
#include "peer/peer_outbox.h"
#include "peer/peer_types.h"
#include "protocol/clock_sync.h"
#include "protocol/member.h"
#include "protocol/site_delays.h"

namespace localemix {

// One server's authenticated links to the others: batching, reliable delivery, clock offsets,
// delays, relays and failure detection. Messages to this node or to an unknown one are dropped.
class PeerNetwork : public TwoStepNode {
 public:
  using Handler = std::function<void(TimePoint arrival, NodeId sender, ByteView message)>;

  PeerNetwork(const PeerNetworkConfig& config, DatagramSink& sink);
  ~PeerNetwork() override;

  void SetHandler(PeerChannel channel, Handler handler);
  // At most one; null removes it.
  void SetObserver(PeerObserver* observer);
  // Whether a link between mixers may pass through a third site where that is faster. A link whose
  // direct path has failed always may.
  void SetRelayEnabled(bool is_enabled);
  void SetRelayPenalties(const SitePenalties& penalties);
  void SetKeys(const KeyRing& keys);
  // May include this node. A sender outside the list that has a valid key is accepted too, and
  // is answered at its source address.
  void SetMembers(std::span<const Member> members);
  // Every packet cites `epoch` in its header.
  void SetEpoch(Epoch epoch);
  Epoch GetHighestCitedEpoch() const;

  // At most kMaxPeerMessageSize bytes, at most once. Leaves with the next Poll.
  void SendMessage(NodeId destination, PeerChannel channel, ByteView message);
  // Appends `entry` to a message on PeerChannel::kVoice, which has all that leave in one packet.
  void SendVoice(NodeId destination, ByteView entry, const VoiceSchedule& schedule);
  // As SendMessage, to every other mixer, with one copy to each site. It waits for other packets,
  // for up to 40 ms on each of two hops, or 500 ms in an idle mixer. At most 1,000 bytes.
  void BroadcastMessage(PeerChannel channel, ByteView message);
  // Any size up to 64 MiB, in order for each destination and channel. Lost only if either end
  // restarts, or the destination stays unreachable for seconds. See also IsBundledChannel.
  void SendReliableMessage(NodeId destination, PeerChannel channel, ByteView message);
  // The number of SendReliableMessage calls so far, for all destinations.
  uint64_t GetReliableMessageCount() const;
  // True if none of the first `message_count` calls awaits an acknowledgement on this channel.
  bool IsAcknowledged(NodeId destination, PeerChannel channel, uint64_t message_count) const;
  // Roughly how many bytes of reliable messages await their first transmission.
  size_t GetUnsentSize(NodeId destination, PeerChannel channel) const;

  // The most that pacing adds to a round trip on a bundled channel, unless links are congested.
  Duration GetMaxPacingDelay() const;

  // The only thread-safe function: it may run concurrently with any other.
  void PrepareDatagram(ReceivedDatagram& datagram) const override;
  void ReceivePreparedDatagrams(std::span<const ReceivedDatagram> datagrams) override;
  TimePoint Poll(TimePoint now) override;
  // As Poll, but moves the packets to `outbox`, which is empty, and does not use the sink. The
  // caller sends them at once: they are stamped `now`.
  TimePoint PollInto(TimePoint now, PeerOutbox& outbox);

  // An idle mixer has no player whom a failure could affect, and so asks for slow heartbeats only.
  void SetIdle(bool is_idle);
  // The server then avoids relays and sends fewer heartbeats, although no path may have lost
  // packets.
  void SetCongested(bool has_link_queue);
  // Makes peers avoid this server as a gateway and as a relay.
  void SetBacklogged(bool is_backlogged);
  // The sum of CountGaps over the packets that passed a standing queue, modulo 2^64.
  uint64_t GetGapCount() const;
  // The standing queue that three quarters of the links have, which is then on this server's own.
  Duration FindSharedQueueDelay() const;
  // The next hop to the mixers of `site`. kNoNode for the local site, a small one or a failed one.
  NodeId GetGateway(SiteId site) const;
  // The packets per second that the link's CongestionController allows.
  float GetSendRate(NodeId peer) const;
  // True if `peer` has said so lately, and few others have, or if its link is slow or lossy.
  bool IsAvoided(NodeId peer) const;

  // True for this node, and for a peer whose link works in both directions.
  bool IsReachable(NodeId node) const;
  // Includes senders that are not members.
  std::vector<NodeId> ListReachablePeers() const;
  // kFailed for an unknown node.
  PeerStatus GetStatus(NodeId node) const;
  // Changes when a new session with `node` starts. 0 for the local server and for unknown ones.
  uint32_t GetSessionTag(NodeId node) const;
  // Names the local clock.
  ClockId GetClockId() const;
  // A recent stamp of `peer` under `clock_id`. It outlasts one restart of `peer`.
  std::optional<ReceivedStamp> FindStamp(NodeId peer, ClockId clock_id) const;
  // True while most sites are unreachable. See PeerTopology::IsCutOff.
  bool IsIsolated() const;
  // As IsIsolated, but without waiting to rule out a stall.
  bool IsIsolationSuspected() const;
  // The responding sites, the local one included, or 0 unless IsIsolated.
  SiteMask GetPartitionSites() const;
  // This site's row is measured here; peers supply the others.
  const SiteMatrix& GetSiteMatrix() const;
  // From this server to the slowest reachable mixer of each site, or 0.
  SiteDelays MeasureHighestDelays() const;
  // Call only from a Handler.
  const PeerPacketInfo& GetCurrentPacket() const;
  const PeerCounters& GetCounters() const;

 private:
  class Impl;

  void ReceivePacket(const ReceivedDatagram& datagram, size_t packet_index, ByteView packet);

  std::unique_ptr<Impl> impl_;
  DatagramSink& sink_;
  PeerOutbox outbox_;
};

}  // namespace localemix
