#include "routing/gateway_selector.h"

#include "base/random.h"

namespace localemix {
namespace {

constexpr Duration kInterval = 200ms;
constexpr double kMaxPacketRate = 800;  // A mixer sends twice in a slot.
constexpr double kEntryFramesPerPacket = 3;
constexpr double kExitFramesPerPacket = 2;
constexpr double kFramesPerFullPacket = 8;

}  // namespace

void GatewaySelector::SetMembers(std::span<const Member> members) {
  destinations_.clear();
  for (const Member& member : members)
    destinations_[member.id] = {member.id, member.site, member.state};
  sites_ = {};
  for (const Member& member : members)
    sites_[ToInteger(member.site)].mixers.push_back(FindDestination(member.id));
}

void GatewaySelector::SetReachable(NodeId mixer, bool is_reachable) {
  if (VoiceDestination* destination = FindDestination(mixer))
    destination->is_reachable = is_reachable;
}

const VoiceDestination& GatewaySelector::SelectGateway(TimePoint now,
                                                       std::span<VoiceDestination* const> mixers) {
  Site& site = sites_[ToInteger(mixers.front()->site)];
  ++site.frame_count;
  for (VoiceDestination* mixer : mixers) ++mixer->frame_count;
  if (now >= site.interval_start + kInterval) FinishInterval(now, site);
  const bool has_gateway = site.gateway != nullptr && site.gateway->is_reachable;
  if (mixers.size() == 1 && (!has_gateway || mixers.front()->has_full_packets))
    return *mixers.front();
  if (has_gateway) return *site.gateway;
  return **std::ranges::min_element(mixers, {}, [&](const VoiceDestination* mixer) {
    return std::tuple(network_.IsAvoided(mixer->id), mixer->state, GetRank(*mixer));
  });
}

void GatewaySelector::FinishInterval(TimePoint now, Site& site) const {
  const double seconds = ToSeconds(now - std::exchange(site.interval_start, now));
  uint32_t max_count = 0;
  for (const VoiceDestination* mixer : site.mixers) {
    if (mixer->frame_count > max_count && CanForward(*mixer)) max_count = mixer->frame_count;
  }
  // A change of the gateway changes the delay of frames, so it needs a clear gain.
  VoiceDestination* gateway = site.gateway;
  if (gateway == nullptr || 2 * gateway->frame_count < max_count || !CanForward(*gateway)) {
    gateway = nullptr;
    for (VoiceDestination* mixer : site.mixers) {
      if (4 * mixer->frame_count > 3 * max_count && CanForward(*mixer) &&
          (gateway == nullptr || GetRank(*mixer) < GetRank(*gateway)))
        gateway = mixer;
    }
  }
  const double packet_count =
      seconds * (gateway != nullptr
                     ? std::min<double>(network_.GetSendRate(gateway->id), kMaxPacketRate)
                     : kMaxPacketRate);
  const double threshold = site.gateway != nullptr ? kExitFramesPerPacket : kEntryFramesPerPacket;
  site.gateway = std::exchange(site.frame_count, 0) > threshold * packet_count ? gateway : nullptr;
  for (VoiceDestination* mixer : site.mixers) {
    mixer->has_full_packets =
        std::exchange(mixer->frame_count, 0) > kFramesPerFullPacket * kMaxPacketRate * seconds;
  }
}

bool GatewaySelector::CanForward(const VoiceDestination& mixer) const {
  return mixer.is_reachable && mixer.state == MemberState::kActive && !network_.IsAvoided(mixer.id);
}

// Rendezvous hashing: a source keeps its gateway, which fills packets and keeps the delay steady,
// and different sources pick different gateways.
uint64_t GatewaySelector::GetRank(const VoiceDestination& mixer) const {
  return HashInteger(uint64_t{ToInteger(local_id_)} << 32 | ToInteger(mixer.id));
}

}  // namespace localemix
