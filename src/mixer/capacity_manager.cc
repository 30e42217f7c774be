#include "mixer/capacity_manager.h"

#include <numeric>

namespace localemix {

void CapacityManager::UpdateLedger(const Member& self, std::span<const Member> members,
                                   const AttachmentTable& attachments) {
  absl::flat_hash_map<NodeId, SiteId> remote_sites;
  std::array<double, kMaxSites> site_capacities{};
  size_t site_mixer_count = 0;
  for (const Member& member : members) {
    if (member.role != MemberRole::kMixer) continue;
    site_capacities[ToInteger(member.site)] += member.capacity;
    if (member.site == self.site) {
      ++site_mixer_count;
    } else {
      remote_sites[member.id] = member.site;
    }
  }
  const double total_capacity = std::reduce(site_capacities.begin(), site_capacities.end());
  ReservationLedger::Counts counts{
      .capacity = std::min(self.capacity, estimator_.GetCapacity()),
      .largest_site_share = std::ranges::max(site_capacities) / std::max(total_capacity, 1.0)};
  peers_.ResetStandbys(site_mixer_count);
  leaving_count_ = 0;
  attachments.ForEachAttachment([&](const Attachment& attachment) {
    counts.reserved_count += attachment.has_reservation ? 1 : 0;
    if (attachment.role == AttachmentRole::kStandby) {
      const auto holder = remote_sites.find(attachment.lease_holder);
      if (holder != remote_sites.end()) ++counts.standby_counts[ToInteger(holder->second)];
    } else if (attachment.emission.is_mixing) {
      const AttachmentPlan& plan = attachment.planning.plan;
      if (plan.standby) peers_.AddStandbys(plan.standby->id, 1);
      leaving_count_ += plan.evacuation != Evacuation::kNone ? 1 : 0;
    }
  });
  ledger_.SetCounts(counts);
  peers_.AdvertiseCapacity(self.id, members, ledger_);
}

void CapacityManager::AddReservation(Attachment& attachment) {
  if (!std::exchange(attachment.has_reservation, true)) ledger_.AddReservation();
}

void CapacityManager::RemoveReservation(Attachment& attachment) {
  if (std::exchange(attachment.has_reservation, false)) ledger_.RemoveReservation();
}

bool CapacityManager::AcquireSheddingQuota() {
  if (!IsSaturated() || leaving_count_ >= ledger_.CountExcess()) return false;
  ++leaving_count_;
  return true;
}

}  // namespace localemix
