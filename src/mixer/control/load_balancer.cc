#include "mixer/control/load_balancer.h"

#include "mixing/slot_budget.h"

namespace localemix {
namespace {

bool IsListener(const AttachmentRecord& record) { return record.role == AttachmentRole::kListener; }
CoreIndex GetNextCore(const AttachmentRecord& record) {
  return record.target_core.value_or(record.core);
}

// Orders regions in squares of 8 x 8, so that a range of them has a short border.
auto GetSpatialKey(const AttachmentRecord* record) {
  const CoreRegion& region = record->region;
  return std::tuple(region.instance, region.y >> 3, region.x >> 3, region.y, region.x,
                    record->index);
}

}  // namespace

double LoadBalancer::Core::GetUtilization() const {
  // A stall of the host inflates one or two samples.
  const double lowest = std::ranges::min(utilizations);
  // The utilization stops at 1, so it does not show the size of a shortage.
  return lowest >= kSaturatedUtilization ? 1.5 * lowest : lowest;
}

CoreIndex LoadBalancer::SelectCore(const AttachmentRecord& record) {
  if (cores_.size() == 1) return 0;
  AddNeededCores();
  RegionState& region = regions_[record.region];
  if (region.vote_margin == 0 || region.core >= used_count_ ||
      cores_[region.core].load > GetLoadLimit()) {
    region.core = FindLeastLoadedCore();
    region.vote_margin = 1;
  }
  const bool is_listener = record.join_time.has_value();
  const double load =
      GetBaseLoad(is_listener) +
      (is_listener ? config_.pair_load * ++region.neighbor_count : config_.failover_load);
  cores_[region.core].load += load;
  total_load_ += load;
  return region.core;
}

void LoadBalancer::ObserveRemoteSpeaker(PlayerId speaker_id, const CoreRegion& region) {
  if (cores_.size() == 1) return;
  const auto [entry, is_new] = remote_speakers_.try_emplace(speaker_id);
  if (!is_new) --remote_counts_[entry->second.region];
  entry->second = {region};
  ++remote_counts_[region];
}

std::vector<Migration> LoadBalancer::PlanMigrations(TimePoint now,
                                                    std::span<AttachmentRecord* const> records,
                                                    std::span<const double> utilizations) {
  for (size_t index = 0; index < cores_.size(); ++index) {
    auto& samples = cores_[index].utilizations;
    samples[sample_count_ % samples.size()] = utilizations[index];
  }
  ++sample_count_;
  std::vector<Migration> migrations;
  const bool has_excess = std::ranges::any_of(cores_, [&](const Core& core) {
    return std::max(core.load, core.GetUtilization()) > GetLoadLimit();
  });
  // A crowd that teleports multiplies the work at once, and its migrations take half a second.
  const bool has_saturated_core =
      used_count_ < cores_.size() && std::ranges::max(utilizations) >= kSaturatedUtilization;
  const Duration interval = has_saturated_core ? config_.urgent_interval : config_.round_interval;
  if (cores_.size() == 1 || (now < round_time_ + interval && !(is_settled_ && has_excess)))
    return migrations;
  round_time_ = now;
  if (now >= speaker_expiry_time_) {
    speaker_expiry_time_ = now + config_.speaker_timeout;
    ExpireRemoteSpeakers();
  }

  CountLoads(records);
  AddNeededCores();
  if (total_load_ >= config_.min_load * static_cast<double>(used_count_ - 1)) busy_time_ = now;
  if (now >= busy_time_ + config_.consolidation_delay) --used_count_;
  const size_t previous_count = std::exchange(record_count_, records.size());
  if (AreRegionsScattered(records)) {
    // The end of a burst of joins decides how many cores are needed.
    if (records.size() <= previous_count + previous_count / 16)
      PartitionRegions(now, records, migrations);
    const auto is_busy = [&](const Core& core) { return core.GetUtilization() > GetLoadLimit(); };
    is_settled_ = false;
    if (!migrations.empty() || std::ranges::none_of(cores_, is_busy)) return migrations;
  }
  for (size_t index = 0; index < cores_.size(); ++index) {
    if (index < used_count_ ? cores_[index].load > GetLoadLimit() : cores_[index].base_load > 0)
      ShedLoad(now, index, records, migrations);
  }
  is_settled_ = migrations.empty() && !has_excess;
  if (migrations.empty() && used_count_ > 1) RegroupNeighbors(now, records, migrations);
  return migrations;
}

double LoadBalancer::EstimateLoad(const AttachmentRecord& record) const {
  const Core& core = cores_[record.core];
  if (record.role == AttachmentRole::kIngress) return GetBaseLoad(false) * core.scale;
  const uint32_t neighbor_count = regions_.at(record.region).neighbor_count;
  // Before a cheer, cores differ mainly in the length of their mixes, which the cheer evens out.
  const bool expects_cheer = std::max(neighbor_count, min_neighbor_count_) >= config_.crowd_size &&
                             core.GetUtilization() < kSaturatedUtilization;
  const double base_load =
      GetBaseLoad(IsListener(record)) * (expects_cheer ? mean_scale_ : core.scale);
  const double crowd_load =
      config_.pair_load * std::max(neighbor_count, min_neighbor_count_) +
      (IsListener(record) && neighbor_count >= config_.crowd_size ? crowd_listener_load_ : 0);
  return base_load + crowd_load + (IsListener(record) ? 0 : config_.failover_load);
}

CoreIndex LoadBalancer::FindLeastLoadedCore() const {
  const std::span cores = std::span(cores_).first(used_count_);
  return std::ranges::min_element(cores, {}, &Core::load) - cores.begin();
}

void LoadBalancer::ExpireRemoteSpeakers() {
  remote_counts_.clear();
  absl::erase_if(remote_speakers_, [&](auto& entry) {
    if (entry.second.is_recent) ++remote_counts_[entry.second.region];
    return !std::exchange(entry.second.is_recent, false);
  });
}

uint32_t LoadBalancer::CountNeighbors(const CoreRegion& region, RegionState& state) const {
  uint32_t local_count = 0;
  for (int32_t y = region.y - 1; y <= region.y + 1; ++y) {
    for (int32_t x = region.x - 1; x <= region.x + 1; ++x) {
      const CoreRegion adjacent{region.instance, x, y};
      if (const auto entry = regions_.find(adjacent); entry != regions_.end())
        local_count += entry->second.player_count;
      if (const auto entry = remote_counts_.find(adjacent); entry != remote_counts_.end())
        state.neighbor_count += entry->second;
    }
  }
  state.neighbor_count += local_count;
  return local_count;
}

void LoadBalancer::CountLoads(std::span<AttachmentRecord* const> records) {
  regions_.erase(regions_.begin(), regions_.end());  // Unlike clear(), this keeps the storage.
  for (Core& core : cores_) core.base_load = 0;
  for (const AttachmentRecord* record : records) {
    cores_[record->core].base_load += GetBaseLoad(IsListener(*record));
    RegionState& region = regions_[record->region];
    ++region.player_count;
    if (!IsListener(*record)) continue;
    ++region.listener_count;
    if (region.vote_margin == 0) region.core = GetNextCore(*record);
    region.vote_margin += region.core == GetNextCore(*record) ? 1 : -1;
  }
  uint32_t largest_crowd = 0;
  uint32_t remote_speaker_count = 0;  // Of the largest crowd.
  uint32_t crowd_listener_count = 0;
  for (auto& [region, state] : regions_) {
    const uint32_t local_count = CountNeighbors(region, state);
    largest_crowd = std::max(largest_crowd, local_count);
    if (state.neighbor_count < config_.crowd_size) continue;
    remote_speaker_count = std::max(remote_speaker_count, state.neighbor_count - local_count);
    crowd_listener_count += state.listener_count;
  }
  crowd_listener_load_ =
      config_.voice_load * remote_speaker_count / std::max(crowd_listener_count, 1U);
  const auto player_count = static_cast<uint32_t>(records.size());
  const bool is_gathering = largest_crowd >= config_.crowd_size &&
                            largest_crowd >= config_.gathering_share * player_count;
  min_neighbor_count_ = is_gathering ? player_count : 0;
  const size_t remote_count =
      player_count -
      std::ranges::count_if(records, [](auto* record) { return IsListener(*record); }) +
      remote_speakers_.size();
  const double control_share =
      (config_.control_load * std::min<uint32_t>(player_count, 4 * remote_count) +
       config_.control_voice_load * remote_speaker_count) /
      config_.max_load;
  // The control keeps its share of a core when the reserves exceed all cores.
  const double control_load =
      std::min(control_share, 1.0) * std::max(config_.max_load, GetMeanLoad());
  total_load_ = 0;
  double total_base_load = 0;
  double total_scaled_load = 0;
  for (Core& core : cores_) {
    const double utilization = core.GetUtilization();
    // The cost of its wake-ups does not move with the attachments.
    core.load = core.base_load > 0 ? std::min(utilization, config_.tolerance) : utilization;
    if (&core == &cores_.front()) core.load = std::max(core.load, control_load);
    core.scale = core.base_load > 0 ? std::max((utilization - core.load) / core.base_load, 1.0) : 1;
    total_load_ += core.load;
    total_base_load += core.base_load;
    total_scaled_load += core.base_load * core.scale;
  }
  mean_scale_ = total_base_load > 0 ? total_scaled_load / total_base_load : 1;
  for (const AttachmentRecord* record : records) {
    const double load = EstimateLoad(*record);
    cores_[GetNextCore(*record)].load += load;
    total_load_ += load;
  }
}

void LoadBalancer::AddNeededCores() {
  while (used_count_ < cores_.size() && GetMeanLoad() > config_.max_load) ++used_count_;
}

void LoadBalancer::MoveAttachment(const AttachmentRecord& record, const MigrationOrder& order,
                                  std::vector<Migration>& migrations) {
  const double load = EstimateLoad(record);
  cores_[record.core].load -= load;
  cores_[order.target].load += load;
  migrations.push_back({record.connection_id, order});
}

void LoadBalancer::ShedLoad(TimePoint now, CoreIndex source,
                            std::span<AttachmentRecord* const> records,
                            std::vector<Migration>& migrations) {
  std::vector<const AttachmentRecord*> candidates;
  for (const AttachmentRecord* record : records) {
    if (record->core == source && !record->target_core) candidates.push_back(record);
  }
  std::ranges::sort(candidates, {}, GetSpatialKey);
  const double mean = GetMeanLoad();
  CoreIndex target = FindLeastLoadedCore();
  std::optional<CoreRegion> previous_region;
  for (const AttachmentRecord* record : candidates) {
    const bool splits_region = std::exchange(previous_region, record->region) == record->region;
    const double slack = splits_region ? config_.tolerance / 2 : 0;
    if (cores_[target].load >= mean + slack) target = FindLeastLoadedCore();
    // In a cheer, every core is busy, and migrations would only add to that.
    if (regions_.at(record->region).neighbor_count >= config_.crowd_size &&
        std::ranges::max(cores_[target].utilizations) > config_.max_load)
      continue;
    const double source_load = cores_[source].load;
    if (source < used_count_ &&
        (source_load <= mean - slack ||
         source_load + 2 * slack <= cores_[target].load + EstimateLoad(*record)))
      return;
    MoveAttachment(*record,
                   {target, source < used_count_ ? now : now + config_.consolidation_delay},
                   migrations);
  }
}

bool LoadBalancer::IsInSmallRegion(const AttachmentRecord& record) const {
  const RegionState& region = regions_.at(record.region);
  return region.neighbor_count < config_.crowd_size &&
         region.player_count * EstimateLoad(record) < config_.max_region_load;
}

bool LoadBalancer::AreRegionsScattered(std::span<AttachmentRecord* const> records) const {
  if (used_count_ == 1 || min_neighbor_count_ > 0) return false;
  double listener_count = 0;
  double scattered_count = 0;
  for (const AttachmentRecord* record : records) {
    if (!IsListener(*record)) continue;
    ++listener_count;
    if (!record->target_core && record->core != regions_.at(record->region).core &&
        IsInSmallRegion(*record))
      ++scattered_count;
  }
  return scattered_count > config_.max_scattered_share * listener_count;
}

// A burst of joins fills one core after another, each with players of every region. So each core
// would buffer every speaker. This gives each core a range of regions with an equal load instead.
void LoadBalancer::PartitionRegions(TimePoint now, std::span<AttachmentRecord* const> records,
                                    std::vector<Migration>& migrations) {
  // An empty core has yet to pay for its wake-ups.
  for (size_t index = 0; index < used_count_; ++index) {
    const double wake_up_load = std::max(config_.tolerance - cores_[index].load, 0.0);
    cores_[index].load += wake_up_load;
    total_load_ += wake_up_load;
    AddNeededCores();
  }
  std::vector<const AttachmentRecord*> candidates;
  for (const AttachmentRecord* record : records) {
    if (record->role == AttachmentRole::kIngress || record->target_core ||
        !IsInSmallRegion(*record))
      continue;
    candidates.push_back(record);
    cores_[record->core].load -= EstimateLoad(*record);
  }
  std::ranges::sort(candidates, {}, GetSpatialKey);
  CoreIndex target = 0;
  double free_load = std::max(GetMeanLoad() - cores_[target].load, 0.0);
  std::optional<CoreRegion> previous_region;
  for (const AttachmentRecord* record : candidates) {
    const double load = EstimateLoad(*record);
    if (std::exchange(previous_region, record->region) != record->region) {
      const double region_load = load * regions_.at(record->region).player_count;
      while (free_load < region_load / 2 && target + 1U < used_count_)
        free_load += std::max(GetMeanLoad() - cores_[++target].load, 0.0);
    }
    free_load -= load;
    cores_[target].load += load;
    if (target != record->core)
      migrations.push_back({record->connection_id, {target, now + config_.consolidation_delay}});
  }
}

// Players move, so without this each core would come to buffer every speaker.
void LoadBalancer::RegroupNeighbors(TimePoint now, std::span<AttachmentRecord* const> records,
                                    std::vector<Migration>& migrations) {
  for (const AttachmentRecord* record : records) {
    if (record->role == AttachmentRole::kIngress || record->target_core) continue;
    const RegionState& region = regions_.at(record->region);
    if (region.vote_margin > 0 && region.core != record->core && region.core < used_count_ &&
        region.neighbor_count < config_.crowd_size &&
        region.player_count * EstimateLoad(*record) < config_.tolerance &&
        cores_[region.core].load < GetLoadLimit() - config_.tolerance)
      MoveAttachment(*record, {region.core, now + config_.consolidation_delay}, migrations);
  }
}

}  // namespace localemix
