#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "routing/router.h"
#include "tests/support/virtual_network.h"

namespace localemix {

// The routing layer of a mixer, with no clients and no mixing.
class RoutingNode : public Node, public RouterOutput {
 public:
  RoutingNode(const PeerNetworkConfig& config, DatagramSink& sink)
      : network(config, sink), router(config.node_id, network, *this) {}

  void ReceiveDatagram(TimePoint arrival, const Address& source, ByteView datagram) override {
    network.ReceiveDatagram(arrival, source, datagram);
  }
  TimePoint Poll(TimePoint now) override {
    if (now < output_time_) return output_time_;
    output_time_ = now + output_interval;
    const TimePoint router_time = router.Poll(now);
    return std::min(router_time, network.Poll(now));
  }
  void DeliverFrame(TimePoint /*arrival*/, const VoiceFrame& frame) override {
    if (frame_handler) frame_handler(frame);
  }
  bool DeliverBundle(const VoiceBundle& bundle) override {
    if (bundle_handler) bundle_handler(bundle);
    return static_cast<bool>(bundle_handler);
  }
  void DeliverWatermark(TimePoint /*arrival*/, Watermark watermark) override {
    if (watermark_handler) watermark_handler(watermark);
  }
  void RemoveSource(NodeId /*source*/, std::span<const CellAddress> /*cells*/) override {}

  PeerNetwork network;
  Router router;
  std::function<void(const VoiceFrame&)> frame_handler;
  std::function<void(const VoiceBundle&)> bundle_handler;  // Replaces `frame_handler`.
  std::function<void(const Watermark&)> watermark_handler;
  Duration output_interval{};  // A busy mixer sends no more often.

 private:
  TimePoint output_time_ = kDistantPast;
};

// Mixers with unrelated clocks on a VirtualNetwork. Node `i` has ID `i + 1`, and the nodes of a
// site are consecutive. Sites are 50 ms apart until a test changes that.
class RoutingCluster {
 public:
  static constexpr Duration kSiteDelay = 50ms;
  static constexpr std::array<uint8_t, 1> kPayload{};

  RoutingCluster(size_t site_count, size_t mixers_per_site, uint64_t seed = 1)
      : wire(seed), random_(seed), nodes_(site_count * mixers_per_site) {
    for (size_t index = 0; index < nodes_.size(); ++index) {
      members.push_back({.id = ToNodeId(index),
                         .site = static_cast<SiteId>(index / mixers_per_site),
                         .peer_address = ToAddress(index)});
    }
    for (size_t source = 0; source < site_count; ++source) {
      site_links_.emplace_back(site_count, LinkConditions{.delay = kSiteDelay})[source] = {};
    }
    wire.SetLinkFunction(std::bind_front(&RoutingCluster::GetLink, this));
  }

  static NodeId ToNodeId(size_t index) { return static_cast<NodeId>(index + 1); }
  static Address ToAddress(size_t index) { return VirtualNetwork::MakeAddress(index); }
  static size_t ToIndex(const Address& address) { return address.ip[14] << 8 | address.ip[15]; }

  size_t GetSite(size_t index) const { return ToInteger(members[index].site); }
  TimePoint GetTime(size_t index) const { return wire.GetLocalTime(ToAddress(index)); }
  RoutingNode& GetNode(size_t index) { return *nodes_[index]; }
  PeerNetwork& GetNetwork(size_t index) { return nodes_[index]->network; }
  Router& GetRouter(size_t index) { return nodes_[index]->router; }
  bool IsRunning(size_t index) const { return nodes_[index] != nullptr; }
  bool CanReach(size_t index, size_t peer) { return GetNetwork(index).IsReachable(ToNodeId(peer)); }

  // The number of other running nodes that consider `peer` reachable.
  size_t CountReachingNodes(size_t peer) {
    size_t count = 0;
    for (size_t index = 0; index < members.size(); ++index) {
      count += index != peer && IsRunning(index) && CanReach(index, peer) ? 1 : 0;
    }
    return count;
  }
  bool IsFullyConnected() {
    for (size_t peer = 0; peer < members.size(); ++peer) {
      if (CountReachingNodes(peer) != members.size() - 1) return false;
    }
    return true;
  }
  // Of all nodes, which must be running.
  uint64_t CountSentPackets() const {
    uint64_t count = 0;
    for (const auto& node : nodes_) count += node->network.GetCounters().sent_packets;
    return count;
  }

  LinkConditions& GetSiteLink(size_t source, size_t destination) {
    return site_links_[source][destination];
  }
  LinkConditions GetLink(const Address& source, const Address& destination) {
    return GetSiteLink(GetSite(ToIndex(source)), GetSite(ToIndex(destination)));
  }
  void SetSiteLinks(size_t first, size_t second, const LinkConditions& conditions) {
    GetSiteLink(first, second) = GetSiteLink(second, first) = conditions;
  }
  void SetSiteLoss(size_t site, double probability) {
    for (size_t other = 0; other < site_links_.size(); ++other) {
      if (other == site) continue;
      GetSiteLink(site, other).loss_probability = probability;
      GetSiteLink(other, site).loss_probability = probability;
    }
  }

  // Replaces the node if it is running.
  void StartNode(size_t index, const Cipher& cipher = GetDefaultCipher()) {
    const PeerNetworkConfig config{
        .node_id = ToNodeId(index), .keys = keys, .seed = random_(), .cipher = &cipher};
    nodes_[index] = std::make_unique<RoutingNode>(config, wire.GetSink(ToAddress(index)));
    const VirtualClock clock{Duration(random_() % 1'000'000'000),
                             (random_.DrawFraction() - 0.5) * 200e-6};
    wire.AddNode(ToAddress(index), *nodes_[index], clock);
    SetMembers(index, members);
  }
  void StopNode(size_t index) {
    wire.RemoveNode(ToAddress(index));
    nodes_[index].reset();
  }
  // Returns once the links and the site matrix have settled.
  void StartAllNodes() {
    for (size_t index = 0; index < nodes_.size(); ++index) StartNode(index);
    wire.RunFor(1500ms);
  }
  void SetMembers(size_t index, std::span<const Member> list) {
    GetNetwork(index).SetMembers(list);
    GetRouter(index).SetMembers(list);
  }

  VirtualNetwork wire;
  std::vector<Member> members;
  KeyRing keys{{KeyEntry{.id = 1, .secret = {1}}}};

 private:
  Random random_;
  std::vector<std::unique_ptr<RoutingNode>> nodes_;
  std::vector<std::vector<LinkConditions>> site_links_;
};

}  // namespace localemix
