#include "map/placement_map.h"

#include <array>
#include <bit>

namespace localemix {

void PlacementMap::ApplyChange(const PlacementChange& change) {
  locales_.ApplyChange(change.locales);
  overrides_.ApplyChange(change.overrides);
  standby_plans_.ApplyChange(change.standby_plans);
  for (const Locale& locale : change.locales.upserted) {
    if (locale.id.level <= kMaxLocaleLevel) level_mask_ |= 1U << locale.id.level;
  }
}

PlacementChange PlacementMap::ExportContents() const {
  return {.locales = {.upserted = locales_.ListRecords()},
          .overrides = {.upserted = overrides_.ListRecords()},
          .standby_plans = {.upserted = standby_plans_.ListRecords()}};
}

Digest PlacementMap::GetDigest() const {
  return ComputeDigest(
      std::array{locales_.GetDigest(), overrides_.GetDigest(), standby_plans_.GetDigest()});
}

template <typename Selector>
auto PlacementMap::SearchLocales(InstanceId instance, Vector3 position,
                                 const Selector& select) const
    -> std::invoke_result_t<Selector, const Locale&> {
  for (uint32_t levels = level_mask_; levels != 0; levels &= levels - 1) {
    const auto level = static_cast<uint8_t>(std::countr_zero(levels));
    const Locale* locale = locales_.FindRecord(GetLocaleId(instance, position, level));
    if (const auto* result = locale == nullptr ? nullptr : select(*locale)) return result;
  }
  return nullptr;
}

template <typename Predicate>
const Shard* PlacementMap::SearchShards(const ListenerKey& listener,
                                        const Predicate& is_match) const {
  const uint8_t hash = GetListenerHash(listener.player_id);
  return SearchLocales(
      listener.instance, listener.position, [&](const Locale& locale) -> const Shard* {
        for (const Shard& shard : locale.shards) {
          if (is_match(shard) && shard.first_hash <= hash && hash <= shard.last_hash) return &shard;
        }
        return nullptr;
      });
}

const Locale* PlacementMap::FindLocale(InstanceId instance, Vector3 position) const {
  return SearchLocales(instance, position, [](const Locale& locale) { return &locale; });
}

const Shard* PlacementMap::FindShard(const ListenerKey& listener) const {
  if (const ListenerOverride* entry = overrides_.FindRecord(listener.player_id)) {
    return FindSiteShard(listener, entry->site);
  }
  return SearchShards(listener, [&](const Shard& shard) {
    return (shard.cohorts & ToSiteMask(listener.cohort)) != 0;
  });
}

const Shard* PlacementMap::FindSiteShard(const ListenerKey& listener, SiteId site) const {
  return SearchShards(listener, [&](const Shard& shard) { return shard.site == site; });
}

// A high standby price shows that a site is full, and that the nearest room is far from it. Every
// few uplinks or relayed streams there then send one more listener that far.
SitePenalties PlacementMap::GetPenalties(SiteId site) const {
  constexpr Duration kHarmlessPrice = 40ms;
  constexpr int kStreamsPerListener = 4;
  SitePenalties penalties{};
  const StandbyPlan* plan = standby_plans_.FindRecord(site);
  if (plan == nullptr) return penalties;
  for (const StandbyPrice& price : plan->prices) {
    const Duration excess = price.delay_ms * 1ms - kHarmlessPrice;
    penalties[ToInteger(price.site)] = ToCompactDelay(std::max(excess, 0us) / kStreamsPerListener);
  }
  return penalties;
}

}  // namespace localemix
