#include "routing/frame_forwarder.h"

#include "peer/packet_pacer.h"
#include "peer/relay_selection.h"

namespace localemix {
namespace {

// For a hop without a measurement, as from a site that has just resumed after a pause.
constexpr Duration kAssumedHopDelay = kDelayBudget / 2;

// Against packet loss, a speaker's profile travels with this many frames of a spurt, and then
// periodically.
constexpr uint32_t kInitialProfileCount = 3;
constexpr uint32_t kFramesPerProfile = 10;

// These entries wait for another packet, until a multiple of their interval.
constexpr Duration kCopyInterval = 10ms;  // The direct copy beside a faster relay.
// In a busy mixer: any frame, and one that a second uplink precedes.
constexpr Duration kBusyInterval = kSlotDuration;
constexpr Duration kBusyBackupInterval = 2 * kSlotDuration;

TimePoint CeilToInterval(TimePoint time, Duration interval) {
  return FloorToInterval(time + interval - 1us, interval);
}

bool NeedsProfile(const VoiceFrame& frame, bool has_new_mixer) {
  return !frame.IsTeleportMarker() && (has_new_mixer || frame.spurt_index < kInitialProfileCount ||
                                       frame.sequence % kFramesPerProfile == 0);
}

}  // namespace

FrameForwarder::FrameForwarder(const MemberDirectory& directory, GatewaySelector& gateways,
                               PeerNetwork& network, RouterOutput& output,
                               BlockListSender& block_sender, BlockListReceiver& block_receiver,
                               RouterCounters& counters)
    : directory_(directory),
      gateways_(gateways),
      network_(network),
      matrix_(network.GetSiteMatrix()),
      output_(output),
      block_sender_(block_sender),
      block_receiver_(block_receiver),
      counters_(counters) {}

void FrameForwarder::ForwardFrame(TimePoint arrival, const VoiceFrame& frame,
                                  std::span<const NodeId> mixers, SiteMask sites,
                                  bool has_new_mixer) {
  const auto is_confirmed = [&](SiteId site) {
    return (frame.confirmed_sites & ToSiteMask(site)) != 0;
  };
  bool is_encoded = false;
  SiteMask gateway_sites = 0;
  for (const NodeId mixer : mixers) {
    VoiceDestination* destination = gateways_.FindDestination(mixer);
    if (destination != nullptr && (sites & ToSiteMask(destination->site)) == 0) continue;
    if (mixer == directory_.GetLocalId()) {
      output_.DeliverFrame(arrival, frame);
      continue;
    }
    if (!std::exchange(is_encoded, true))
      writer_.SetFrame(frame, arrival, NeedsProfile(frame, has_new_mixer));
    if (frame.blocked) block_sender_.SendBlockList(arrival, frame, mixer);
    if (destination == nullptr) {
      SendFrame(mixer, {.is_confirmed = frame.confirmed_sites != 0}, {});
    } else if (const SiteId site = destination->site;
               directory_.GetMixers(site).size() == 1 || directory_.IsLocalSite(site) ||
               !destination->is_reachable || HasSlowInternalLinks(site)) {
      SendFrame(mixer, {.is_confirmed = is_confirmed(site)},
                MakeSchedule(arrival, frame, sites, site));
    } else {
      mixers_by_site_[ToInteger(site)].push_back(destination);
      gateway_sites |= ToSiteMask(site);
    }
  }
  ForEachSiteIndex(gateway_sites, [&](int index) {
    const auto site = static_cast<SiteId>(index);
    SendToSite(arrival, mixers_by_site_[index], is_confirmed(site),
               MakeSchedule(arrival, frame, sites, site));
    mixers_by_site_[index].clear();
  });
}

bool FrameForwarder::HasSlowInternalLinks(SiteId site) const {
  const CompactDelay delay = matrix_[ToInteger(site)].GetDelay(site);
  return delay != kUnreachable && delay > kMaxForwarderDelay;
}

VoiceSchedule FrameForwarder::MakeSchedule(TimePoint arrival, const VoiceFrame& frame,
                                           SiteMask sites, SiteId site) const {
  // Second uplinks are only shortcuts beside the lease holder's copy.
  const bool is_holder = sites == kAllSites;
  // A slower copy of a confirmation would hide an overdue teleport marker.
  if (frame.IsTeleportMarker())
    return {.copy_time = is_holder && frame.confirmed_sites == 0 ? kDistantPast : kDistantFuture};
  const bool is_backup = (frame.shortcut_sites & ToSiteMask(site)) != 0;
  VoiceSchedule schedule{.is_backup = is_busy_ && is_backup};
  if (is_busy_)
    schedule.send_time = CeilToInterval(arrival, is_backup ? kBusyBackupInterval : kBusyInterval);
  if (is_holder) schedule.copy_time = CeilToInterval(arrival, kCopyInterval);
  return schedule;
}

void FrameForwarder::SendToSite(TimePoint now, std::span<VoiceDestination* const> mixers,
                                bool is_confirmed, const VoiceSchedule& schedule) {
  const NodeId gateway = gateways_.SelectGateway(now, mixers).id;
  VoiceRouting routing{.skips_receiver = true, .is_confirmed = is_confirmed};
  for (const VoiceDestination* mixer : mixers) {
    if (mixer->id == gateway) {
      routing.skips_receiver = false;
      continue;
    }
    if (routing.fan_out.full()) {
      SendFrame(gateway, routing, schedule);
      routing = {.skips_receiver = true, .is_confirmed = is_confirmed};
    }
    routing.fan_out.push_back(mixer->id);
  }
  SendFrame(gateway, routing, schedule);
}

void FrameForwarder::SendFrame(NodeId destination, const VoiceRouting& routing,
                               const VoiceSchedule& schedule) {
  network_.SendVoice(destination, writer_.MakeEntry(routing), schedule);
  ++counters_.sent_frames;
}

void FrameForwarder::ReceiveMessage(const PeerPacketInfo& packet, ByteView message) {
  const VoiceBundle bundle{MakeRoute(packet), message};
  bool has_local_frames = false;
  for (VoiceEntry entry; !message.empty();) {
    if (!TakeVoiceEntry(message, entry)) {
      ++counters_.malformed_messages;
      break;
    }
    ++counters_.received_frames;
    if (bundle.route.IsExpired(entry)) {
      ++counters_.expired_frames;
      continue;
    }
    if (entry.has_block_list || !entry.routing.fan_out.empty()) RouteEntry(bundle.route, entry);
    has_local_frames |= !entry.routing.skips_receiver;
  }
  if (!has_local_frames || output_.DeliverBundle(bundle)) return;
  VoiceBundleReader reader(bundle);
  for (VoiceFrame frame; reader.ReadFrame(frame);) {
    output_.DeliverFrame(packet.arrival, frame);
  }
  counters_.malformed_messages += reader.GetMalformedCount();
}

VoiceRoute FrameForwarder::MakeRoute(const PeerPacketInfo& packet) const {
  const Member* local = directory_.FindLocalMember();
  const Member* sender = directory_.FindMember(packet.sender);
  VoiceRoute route{.arrival = packet.arrival,
                   .clock_offset = packet.clock_offset,
                   .route_delay = packet.route_delay};
  if (packet.relay == kNoNode) {
    // One mixer's link can be slower than the others of its site.
    route.path_delay = std::max(GetDelay(local, sender), packet.direct_delay);
    route.jitter = packet.transit - route.path_delay;
  } else {
    const Member* relay = directory_.FindMember(packet.relay);
    route.path_delay = GetDelay(local, relay) + GetDelay(relay, sender);
    if (relay != nullptr) route.sites.push_back(relay->site);
  }
  if (local != nullptr) route.sites.push_back(local->site);
  return route;
}

void FrameForwarder::RouteEntry(const VoiceRoute& route, const VoiceEntry& entry) {
  VoiceFrame frame;
  if (!route.DecodeFrame(entry, frame)) {
    ++counters_.malformed_messages;
    return;
  }
  if (!entry.routing.fan_out.empty())
    writer_.SetFrame(frame, route.arrival - frame.hold_time, /*has_profile=*/true);
  for (const NodeId mixer : entry.routing.fan_out)
    SendFrame(mixer, {.is_confirmed = entry.routing.is_confirmed}, {});
  if (!entry.has_block_list || entry.routing.skips_receiver) return;
  block_receiver_.DeliverFrame(route.arrival, frame);
}

Duration FrameForwarder::GetDelay(const Member* source, const Member* destination) const {
  if (source == nullptr || destination == nullptr) return kAssumedHopDelay;
  const CompactDelay delay = matrix_[ToInteger(source->site)].GetDelay(destination->site);
  return delay == kUnreachable ? kAssumedHopDelay : FromCompactDelay(delay);
}

}  // namespace localemix
