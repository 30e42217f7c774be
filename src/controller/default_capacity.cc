#include "controller/default_capacity.h"

#include "placement/load_model.h"

namespace localemix {
namespace {

// Stored maps hold the results of these formulas, so they never change.
bool IsReleasedDefault(uint32_t capacity, uint32_t thread_count) {
  const double threads = thread_count;
  const double busy_time_0_1 =
      std::max(220e-6 + 500e-6 / (1 + 0.5 * (threads - 1)), (220e-6 + 500e-6) / threads);
  const std::array defaults = {
      std::min(200 * threads, 0.85F / busy_time_0_1),               // 0.1.0
      std::min(750 * threads, 12000.0),                             // 0.2.0
      std::min(400 * threads, 0.75 / (1.24e-3 / threads + 2.7e-4))  // 0.3.0
  };
  return std::ranges::any_of(
      defaults, [&](double value) { return static_cast<uint32_t>(value) == capacity; });
}

}  // namespace

std::optional<MapChange> PlanDefaultCapacities(const LocaleMap& map,
                                               std::span<const MixerHealth> mixers) {
  MapChange change;
  for (const MixerHealth& mixer : mixers) {
    const Member* member = map.FindMember(mixer.id);
    const uint32_t thread_count = mixer.report.thread_count;
    if (member == nullptr || !mixer.is_reporting || thread_count == 0) continue;
    const bool follows_default = member->capacity_source == CapacitySource::kDefault ||
                                 (member->capacity_source == CapacitySource::kUnknown &&
                                  IsReleasedDefault(member->capacity, thread_count));
    const uint32_t capacity = GetDefaultCapacity(thread_count);
    if (!follows_default || member->capacity == capacity) continue;
    Member& updated = change.members.upserted.emplace_back(*member);
    updated.capacity = capacity;
    updated.capacity_source = CapacitySource::kDefault;
  }
  return change.members.IsEmpty() ? std::nullopt : std::optional(std::move(change));
}

}  // namespace localemix
