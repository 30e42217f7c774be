#include "routing/frame_forwarder.h"

#include "base/random.h"
#include "peer/relay_selection.h"

namespace localemix {
namespace {

// A frame that has waited longer in a stalled sender or relay is too old to be played, and would
// deepen its speaker's jitter buffer.
constexpr Duration kMaxHoldTime = 250ms;
// For a hop without a measurement, as from a site that has just resumed after a pause.
constexpr Duration kAssumedHopDelay = kDelayBudget / 2;

}  // namespace

FrameForwarder::FrameForwarder(const MemberDirectory& directory, const NodeSet& unreachable,
                               PeerNetwork& network, RouterOutput& output,
                               BlockListSender& block_sender, BlockListReceiver& block_receiver,
                               RouterCounters& counters)
    : directory_(directory),
      unreachable_(unreachable),
      network_(network),
      output_(output),
      block_sender_(block_sender),
      block_receiver_(block_receiver),
      counters_(counters) {}

void FrameForwarder::ForwardFrame(TimePoint arrival, const VoiceFrame& frame,
                                  std::span<const NodeId> mixers, SiteMask sites) {
  const NodeId local_id = directory_.GetLocalId();
  if (std::any_of(mixers.begin(), mixers.end(), [&](NodeId mixer) { return mixer != local_id; })) {
    const SiteDelays no_delays;
    const bool sends_delays =
        !frame.IsTeleportMarker() && delays_sender_.MustSendDelays(arrival, frame, mixers, sites);
    EncodeFrame(arrival, frame, sends_delays ? frame.best_delays : no_delays);
  }
  // Second uplinks are only shortcuts beside the lease holder's copy. A slower copy of a
  // confirmation would hide an overdue teleport marker.
  is_redundant_ = sites == kAllSites && !(frame.IsTeleportMarker() && frame.confirmed_sites != 0);
  SiteMask gateway_sites = 0;
  for (const NodeId mixer : mixers) {
    const Member* member = directory_.FindMember(mixer);
    if (member != nullptr && (sites & ToSiteMask(member->site)) == 0) continue;
    if (frame.blocked && mixer != local_id) block_sender_.SendBlockList(arrival, frame, mixer);
    if (mixer == local_id) {
      output_.DeliverFrame(arrival, frame);
    } else if (member == nullptr || directory_.IsLocalSite(member->site) ||
               unreachable_.contains(mixer) || HasSlowInternalLinks(member->site)) {
      SendFrame(mixer, {});
    } else {
      mixers_by_site_[ToInteger(member->site)].push_back(member);
      gateway_sites |= ToSiteMask(member->site);
    }
  }
  for (; gateway_sites != 0; gateway_sites &= gateway_sites - 1) {
    std::vector<const Member*>& site_mixers = mixers_by_site_[std::countr_zero(gateway_sites)];
    SendToSite(arrival, site_mixers);
    site_mixers.clear();
  }
}

void FrameForwarder::ReceiveMessage(const PeerPacketInfo& packet, ByteView message) {
  VoiceFrame frame;
  TimePoint receive_time;
  FanOut fan_out;
  if (!ReadVoiceMessage(message, frame, receive_time, fan_out)) {
    ++counters_.malformed_messages;
    return;
  }
  ++counters_.received_frames;
  is_redundant_ = false;
  const NodeId last_hop = packet.relay == kNoNode ? packet.sender : packet.relay;
  Duration path_delay =
      GetDelay(directory_.GetLocalId(), last_hop) + GetDelay(last_hop, packet.sender);
  // One mixer's link can be slower than the others of its site.
  if (packet.relay == kNoNode) path_delay = std::max(path_delay, packet.direct_delay);
  const Duration elapsed = packet.arrival + packet.clock_offset - receive_time;
  frame.hold_time = std::max(elapsed - path_delay, 0us);
  // `path_delay` follows a growing queue.
  Duration queue_time = elapsed - frame.hold_time - packet.route_delay;
  // A marker instead sums the network's part of `hold_time`. A relay's stall is not such a part.
  if (frame.IsTeleportMarker())
    queue_time = packet.relay == kNoNode ? packet.transit - path_delay : 0us;
  frame.queue_time = ToCompactDelay(FromCompactDelay(frame.queue_time) + std::max(queue_time, 0us));
  if (frame.hold_time > kMaxHoldTime && !frame.IsTeleportMarker()) {
    ++counters_.expired_frames;
    return;
  }
  frame.capture_time -= packet.clock_offset;
  frame.pose.time -= packet.clock_offset;
  if (frame.IsTeleportMarker()) frame.capture_time = packet.arrival - frame.hold_time;
  if (packet.relay != kNoNode) AppendSite(packet.relay, frame);
  AppendSite(directory_.GetLocalId(), frame);
  if (!fan_out.mixers.empty())
    EncodeFrame(packet.arrival - frame.hold_time, frame, frame.best_delays);
  for (const NodeId mixer : fan_out.mixers) SendFrame(mixer, {});
  if (fan_out.skips_receiver) return;
  if (!frame.IsTeleportMarker()) delays_receiver_.RestoreDelays(packet.arrival, frame);
  block_receiver_.DeliverFrame(packet.arrival, frame);
}

void FrameForwarder::EncodeFrame(TimePoint arrival, const VoiceFrame& frame,
                                 const SiteDelays& best_delays) {
  Writer writer(message_);
  WriteVoiceFrame(frame, best_delays, arrival, writer);
  LOCALEMIX_CHECK(!writer.HasOverflowed());
  frame_size_ = writer.GetSize();
}

bool FrameForwarder::HasSlowInternalLinks(SiteId site) const {
  const CompactDelay delay = network_.GetSiteMatrix()[ToInteger(site)].GetDelay(site);
  return delay != kUnreachable && delay > kMaxForwarderDelay;
}

void FrameForwarder::SendToSite(TimePoint now, std::span<const Member*> mixers) {
  const SiteId site = mixers.front()->site;
  const NodeId site_gateway = network_.GetGateway(site);
  SiteLoadMeter& load = site_loads_[ToInteger(site)];
  load.CountFrame(now, [&] { return network_.GetSendRate(site_gateway); });
  // The network replaces a failed gateway only at its next update.
  if (load.UsesGateway() && site_gateway != kNoNode && !unreachable_.contains(site_gateway)) {
    FanOut fan_out{.skips_receiver = true};
    for (const Member* mixer : mixers) {
      if (fan_out.mixers.full())
        SendFrame(site_gateway, std::exchange(fan_out, {.skips_receiver = true}));
      if (mixer->id == site_gateway) {
        fan_out.skips_receiver = false;
      } else {
        fan_out.mixers.push_back(mixer->id);
      }
    }
    return SendFrame(site_gateway, fan_out);
  }
  // Rendezvous hashing: a source keeps its gateway, which fills packets and keeps delay steady,
  // and different sources pick different gateways. Draining and backlogged mixers rank last.
  const uint64_t salt = uint64_t{ToInteger(directory_.GetLocalId())} << 32;
  const auto get_rank = [&](const Member* mixer) {
    return std::tuple(network_.IsAvoided(mixer->id), mixer->state,
                      HashInteger(salt | ToInteger(mixer->id)));
  };
  while (!mixers.empty()) {
    const auto gateway = std::min_element(
        mixers.begin(), mixers.end(),
        [&](const Member* left, const Member* right) { return get_rank(left) < get_rank(right); });
    std::iter_swap(mixers.begin(), gateway);
    const auto group =
        mixers.first(std::min(mixers.size(), 1 + decltype(FanOut::mixers)::max_size()));
    FanOut fan_out;
    for (const Member* mixer : group.subspan(1)) fan_out.mixers.push_back(mixer->id);
    SendFrame(group.front()->id, fan_out);
    mixers = mixers.subspan(group.size());
  }
}

void FrameForwarder::SendFrame(NodeId destination, const FanOut& fan_out) {
  const MutableByteView message = message_;
  const size_t fan_out_size = SerializeTo(fan_out, message.subspan(frame_size_)).value().size();
  const auto send = is_redundant_ ? &PeerNetwork::SendRedundantMessage : &PeerNetwork::SendMessage;
  (network_.*send)(destination, PeerChannel::kVoice, message.first(frame_size_ + fan_out_size));
  ++counters_.sent_frames;
}

Duration FrameForwarder::GetDelay(NodeId from, NodeId to) const {
  if (from == to) return {};
  const Member* source = directory_.FindMember(from);
  const Member* destination = directory_.FindMember(to);
  if (source == nullptr || destination == nullptr) return kAssumedHopDelay;
  const CompactDelay delay =
      network_.GetSiteMatrix()[ToInteger(source->site)].GetDelay(destination->site);
  return delay == kUnreachable ? kAssumedHopDelay : FromCompactDelay(delay);
}

void FrameForwarder::AppendSite(NodeId mixer, VoiceFrame& frame) const {
  const Member* member = directory_.FindMember(mixer);
  if (member != nullptr && !frame.path.full()) frame.path.push_back(member->site);
}

}  // namespace localemix
