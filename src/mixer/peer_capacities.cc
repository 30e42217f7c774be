#include "mixer/peer_capacities.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/serialization.h"

namespace localemix {
namespace {

constexpr size_t kCallsPerAdvertisement = 5;
// Up to this, direct advertisements arrive sooner and only replace heartbeats.
constexpr size_t kMaxDirectMemberCount = 50;
// An urgent advertisement can overtake a periodic one. A longer lag is a step of the wall clock.
constexpr Duration kMaxReportReordering = 1500ms;

}  // namespace

uint32_t ComputeWithheldCount(NodeId own_id, std::span<const JoinBalance> balances) {
  int64_t excess = 0;
  std::vector<JoinBalance> positive;
  for (const JoinBalance& entry : balances) {
    excess += std::max<int64_t>(-entry.balance, 0);
    if (entry.balance > 0) positive.push_back(entry);
  }
  // The lowest balances may be below an even share, and are then withheld entirely.
  std::ranges::sort(positive, std::greater(), &JoinBalance::balance);
  while (!positive.empty() && positive.back().balance <= excess / std::ssize(positive)) {
    if (positive.back().mixer_id == own_id) return static_cast<uint32_t>(positive.back().balance);
    excess -= positive.back().balance;
    positive.pop_back();
  }
  if (std::ranges::count(positive, own_id, &JoinBalance::mixer_id) == 0) return 0;
  // The remainder falls to the lowest IDs.
  const int64_t rank = std::ranges::count_if(
      positive, [&](const JoinBalance& entry) { return entry.mixer_id < own_id; });
  const int64_t count = std::ssize(positive);
  return static_cast<uint32_t>(excess / count + (rank < excess % count ? 1 : 0));
}

PeerCapacities::PeerCapacities(PeerNetwork& network) : network_(network) {
  network.SetHandler(PeerChannel::kCapacity, [this](TimePoint, NodeId sender, ByteView message) {
    Advertisement advertisement;
    if (!Deserialize(message, advertisement)) return;
    const auto stored = table_.FindAdvertisement(sender);
    const Duration lag = stored ? stored->wall_time - advertisement.wall_time : 0us;
    if (lag <= 0us || lag > kMaxReportReordering) table_.SetAdvertisement(sender, advertisement);
  });
}

void PeerCapacities::AdvertiseCapacity(NodeId own_id, std::span<const Member> members,
                                       const Advertisement& advertisement) {
  const Bytes message = Serialize(advertisement);
  const Advertisement previous = std::exchange(last_advertisement_, advertisement);
  // A handover's reservation must be known before its release, or joins would take the difference.
  const bool is_withholding = advertisement.join_balance != advertisement.free_join_count ||
                              previous.join_balance != previous.free_join_count;
  const auto has_crossed = [&](OverloadLevel level) {
    return (advertisement.level >= level) != (previous.level >= level);
  };
  // Peers would go on referring joins to this mixer.
  const bool has_filled = advertisement.free_join_count == 0 && previous.free_join_count > 0;
  const bool is_urgent = has_filled || has_crossed(OverloadLevel::kSaturated) ||
                         has_crossed(OverloadLevel::kDegraded) ||
                         (is_withholding && advertisement.join_balance < previous.join_balance);
  const bool uses_broadcast = members.size() > kMaxDirectMemberCount;
  if (++call_count_ % kCallsPerAdvertisement == 0 && uses_broadcast)
    network_.BroadcastMessage(PeerChannel::kCapacity, message);
  for (size_t index = 0; index < members.size(); ++index) {
    const Member& member = members[index];
    if (member.role != MemberRole::kMixer || member.id == own_id) continue;
    const uint32_t tag = network_.IsReachable(member.id) ? network_.GetSessionTag(member.id) : 0;
    const bool is_new_session = std::exchange(session_tags_[member.id], tag) != tag;
    const bool is_due = !uses_broadcast && (index + call_count_) % kCallsPerAdvertisement == 0;
    if (is_urgent || is_new_session || is_due)
      network_.SendMessage(member.id, PeerChannel::kCapacity, message);
  }
}

PeerCapacities::Summary PeerCapacities::SummarizePeers(std::span<const Member> members) const {
  Summary summary;
  const uint32_t own_count = last_advertisement_.listener_count;
  double listener_count = own_count;
  double saturated_listener_count =
      last_advertisement_.level >= OverloadLevel::kSaturated ? own_count : 0;
  std::vector<float> cost_scales;
  std::vector<float> loaded_cost_scales;
  std::vector<UnixTime> wall_times;
  for (const Member& member : members) {
    const auto entry = table_.FindAdvertisement(member.id);
    if (!entry || !network_.IsReachable(member.id)) continue;
    summary.join_balances.push_back({member.id, entry->join_balance});
    wall_times.push_back(entry->wall_time);
    if (member.state != MemberState::kActive) continue;
    summary.free_count += entry->free_count;
    ++summary.load.mixer_count;
    listener_count += entry->listener_count;
    if (entry->level >= OverloadLevel::kSaturated) {
      ++summary.load.saturated_count;
      saturated_listener_count += entry->listener_count;
    }
    cost_scales.push_back(entry->cost_scale);
    if (2 * entry->listener_count >= own_count) loaded_cost_scales.push_back(entry->cost_scale);
  }
  summary.load.saturated_listener_share = saturated_listener_count / std::max(listener_count, 1.0);
  // An idle mixer never waits for a core, so it is fast on any host until it gets the listeners.
  if (!loaded_cost_scales.empty()) cost_scales = std::move(loaded_cost_scales);
  if (wall_times.empty()) return summary;
  const auto median_time = wall_times.begin() + (std::ssize(wall_times) - 1) / 2;
  std::ranges::nth_element(wall_times, median_time);
  summary.median_wall_time = *median_time;
  if (cost_scales.empty()) return summary;
  const auto median = cost_scales.begin() + std::ssize(cost_scales) / 2;
  std::ranges::nth_element(cost_scales, median);
  summary.load.median_cost_scale = *median;
  return summary;
}

std::optional<PeerCapacityTable::Advertisement> PeerCapacityTable::FindAdvertisement(
    NodeId mixer_id) const {
  const auto entry = advertisements_.find(mixer_id);
  return entry != advertisements_.end() ? std::optional(entry->second) : std::nullopt;
}

}  // namespace localemix
