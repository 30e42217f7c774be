#include "mixer/capacity_manager.h"

#include <numeric>

namespace localemix {
namespace {

// Standbys move to free capacity, so every mixer keeps the largest site's share of its own free.
// A site with over half of the capacity could not be replaced without leaving most of it unused.
double ComputeFailoverShare(const std::array<double, kMaxSites>& site_capacities) {
  const double largest = std::ranges::max(site_capacities);
  const double total = std::reduce(site_capacities.begin(), site_capacities.end());
  return total > largest ? std::min(largest / total, 0.5) : 0;
}

}  // namespace

void CapacityManager::UpdateLedger(const Member& self, uint32_t calibrated_capacity,
                                   std::span<const Member> members,
                                   const AttachmentTable& attachments) {
  std::array<double, kMaxSites> site_capacities{};
  size_t site_mixer_count = 0;
  for (const Member& member : members) {
    if (member.role != MemberRole::kMixer) continue;
    site_capacities[ToInteger(member.site)] += member.capacity;
    site_mixer_count += member.site == self.site ? 1 : 0;
  }
  const uint32_t max_capacity = std::min(self.capacity, calibrated_capacity);
  ReservationLedger::Counts counts{
      .capacity = std::min(max_capacity, estimator_.GetCapacity()),
      .join_capacity =
          std::min(max_capacity, estimator_.IsAccurate() ? estimator_.GetCapacity() : UINT32_MAX),
      .failover_share = ComputeFailoverShare(site_capacities)};
  peers_.ResetStandbys(site_mixer_count);
  leaving_count_ = 0;
  attachments.ForEachAttachment([&](const Attachment& attachment) {
    counts.reserved_count += attachment.has_reservation ? 1 : 0;
    if (attachment.emission.is_mixing) {
      const AttachmentPlan& plan = attachment.planning.plan;
      if (plan.standby) peers_.AddStandbys(plan.standby->id, 1);
      leaving_count_ += plan.evacuation != Evacuation::kNone ? 1 : 0;
    }
  });
  peer_summary_ = peers_.SummarizePeers(members);
  is_unfit_ = fitness_.IsUnfit() && peer_summary_.free_count > counts.reserved_count;
  if (is_unfit_) counts.capacity = 0;
  ledger_.SetCounts(counts);
  peers_.AdvertiseCapacity(self.id, members,
                           {.free_count = ledger_.CountFree(),
                            .accepts_joins = !is_unfit_ && ledger_.CountFreeForJoins() > 0,
                            .is_unfit = is_unfit_,
                            .cost_scale = static_cast<float>(fitness_.GetCostScale())});
}

void CapacityManager::AddReservation(Attachment& attachment) {
  if (!std::exchange(attachment.has_reservation, true)) ledger_.AddReservation();
}

void CapacityManager::RemoveReservation(Attachment& attachment) {
  if (std::exchange(attachment.has_reservation, false)) ledger_.RemoveReservation();
}

bool CapacityManager::AcquireSheddingQuota() {
  if (!NeedsShedding() || leaving_count_ >= ledger_.CountExcess()) return false;
  ++leaving_count_;
  return true;
}

}  // namespace localemix
