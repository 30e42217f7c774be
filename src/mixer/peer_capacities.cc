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
    if (Deserialize(message, advertisement)) table_.SetAdvertisement(sender, advertisement);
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
    const auto entry = table_.FindAdvertisement(member.id);
    if (!entry || member.state != MemberState::kActive || !network_.IsReachable(member.id))
      continue;
    summary.free_count += entry->free_count;
    cost_scales.push_back(entry->cost_scale);
  }
  if (cost_scales.empty()) return summary;
  const auto median = cost_scales.begin() + std::ssize(cost_scales) / 2;
  std::ranges::nth_element(cost_scales, median);
  summary.median_cost_scale = *median;
  return summary;
}

std::optional<PeerCapacityTable::Advertisement> PeerCapacityTable::FindAdvertisement(
    NodeId mixer_id) const {
  const auto entry = advertisements_.find(mixer_id);
  return entry != advertisements_.end() ? std::optional(entry->second) : std::nullopt;
}

}  // namespace localemix
