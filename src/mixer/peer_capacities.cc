#include "mixer/peer_capacities.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/serialization.h"

namespace localemix {
namespace {

constexpr size_t kCallsPerAdvertisement = 5;

}  // namespace

PeerCapacities::PeerCapacities(PeerNetwork& network) : network_(network) {
  network.SetHandler(PeerChannel::kCapacity, [this](TimePoint, NodeId sender, ByteView message) {
    Advertisement advertisement;
    if (Deserialize(message, advertisement)) peers_[sender].advertised = advertisement;
  });
}

void PeerCapacities::AdvertiseCapacity(NodeId own_id, std::span<const Member> members,
                                       const Advertisement& advertisement) {
  const Bytes message = Serialize(advertisement);
  const bool has_changed =
      std::exchange(was_unfit_, advertisement.is_unfit) != advertisement.is_unfit;
  const size_t stride = has_changed ? 1 : kCallsPerAdvertisement;
  for (size_t index = call_count_++ % stride; index < members.size(); index += stride) {
    const Member& member = members[index];
    if (member.role == MemberRole::kMixer && member.id != own_id)
      network_.SendMessage(member.id, PeerChannel::kCapacity, message);
  }
}

PeerCapacities::Summary PeerCapacities::SummarizePeers(std::span<const Member> members) const {
  Summary summary;
  std::vector<float> cost_scales;
  for (const Member& member : members) {
    const auto entry = peers_.find(member.id);
    if (entry == peers_.end() || member.state != MemberState::kActive ||
        !network_.IsReachable(member.id))
      continue;
    summary.free_count += entry->second.advertised.free_count;
    cost_scales.push_back(entry->second.advertised.cost_scale);
  }
  if (cost_scales.empty()) return summary;
  const auto median = cost_scales.begin() + std::ssize(cost_scales) / 2;
  std::ranges::nth_element(cost_scales, median);
  summary.median_cost_scale = *median;
  return summary;
}

void PeerCapacities::ResetStandbys(size_t site_mixer_count) {
  site_mixer_count_ = std::max<size_t>(site_mixer_count, 1);
  for (auto& [id, peer] : peers_) peer.standby_count = 0;
}

double PeerCapacities::GetStandbyFill(NodeId mixer_id) const {
  const Peer peer = GetPeer(mixer_id);
  // The half keeps the fills of full mixers comparable, so that they share the excess evenly.
  return (peer.standby_count + 1.0) * static_cast<double>(site_mixer_count_) /
         (peer.advertised.free_count + 0.5);
}

PeerCapacities::Peer PeerCapacities::GetPeer(NodeId mixer_id) const {
  const auto entry = peers_.find(mixer_id);
  return entry != peers_.end() ? entry->second : Peer{};
}

}  // namespace localemix
