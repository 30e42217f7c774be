#include "map/placement_map.h"

#include <bit>

namespace localemix {

void PlacementMap::ApplyChange(const PlacementChange& change) {
  locales_.ApplyChange(change.locales);
  overrides_.ApplyChange(change.overrides);
  for (const Locale& locale : change.locales.upserted) {
    if (locale.id.level <= kMaxLocaleLevel) level_mask_ |= 1U << locale.id.level;
  }
}

PlacementChange PlacementMap::ExportContents() const {
  return {.locales = {.upserted = locales_.ListRecords()},
          .overrides = {.upserted = overrides_.ListRecords()}};
}

Digest PlacementMap::GetDigest() const {
  return ComputeDigest(std::array{locales_.GetDigest(), overrides_.GetDigest()});
}

const Locale* PlacementMap::FindLocale(InstanceId instance, Vector3 position) const {
  for (uint32_t levels = level_mask_; levels != 0; levels &= levels - 1) {
    const auto level = static_cast<uint8_t>(std::countr_zero(levels));
    if (const Locale* locale = locales_.FindRecord(GetLocaleId(instance, position, level))) {
      return locale;
    }
  }
  return nullptr;
}

const Shard* PlacementMap::FindShard(const ListenerKey& listener) const {
  const Locale* locale = FindLocale(listener.instance, listener.position);
  if (locale == nullptr) return nullptr;
  const uint8_t hash = GetListenerHash(listener.player_id);
  for (const Shard& shard : locale->shards) {
    const bool has_cohort = (shard.cohorts & ToSiteMask(listener.cohort)) != 0;
    if (has_cohort && shard.first_hash <= hash && hash <= shard.last_hash) return &shard;
  }
  return nullptr;
}

const ListenerOverride* PlacementMap::FindOverride(const ListenerKey& listener) const {
  return overrides_.FindRecord(listener.player_id);
}

const Ownership* PlacementMap::FindOwnership(const ListenerKey& listener) const {
  if (const ListenerOverride* entry = FindOverride(listener)) return &entry->ownership;
  const Shard* shard = FindShard(listener);
  return shard == nullptr ? nullptr : &shard->ownership;
}

}  // namespace localemix
