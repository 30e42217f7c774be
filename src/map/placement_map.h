#pragma once

#include "map/locale.h"
#include "map/record_table.h"
#include "map/standby_plan.h"

namespace localemix {

struct PlacementChange {
  TableChange<Locale> locales;
  TableChange<ListenerOverride> overrides;
  TableChange<StandbyPlan> standby_plans;
  LOCALEMIX_FIELDS(locales, overrides, standby_plans)

  bool IsEmpty() const {
    return locales.IsEmpty() && overrides.IsEmpty() && standby_plans.IsEmpty();
  }
};

// The part of the locale map that says which mixer should mix each listener. Locales may nest, and
// the smallest one with a matching shard applies. Lookups return null if there is none.
class PlacementMap {
 public:
  void ApplyChange(const PlacementChange& change);
  // Returns the change that turns an empty PlacementMap into this one.
  PlacementChange ExportContents() const;
  Digest GetDigest() const;

  // Returns the smallest locale that contains `position`. Uninhabited space has none.
  const Locale* FindLocale(InstanceId instance, Vector3 position) const;
  // Returns the listener's shard in the site of its override, or else that of its cohort.
  const Shard* FindShard(const ListenerKey& listener) const;
  // Returns the listener's shard in `site`.
  const Shard* FindSiteShard(const ListenerKey& listener, SiteId site) const;
  // For the second uplinks and relays that the mixers of `site` choose.
  SitePenalties GetPenalties(SiteId site) const;

  const RecordTable<Locale>& GetLocales() const { return locales_; }
  const RecordTable<ListenerOverride>& GetOverrides() const { return overrides_; }
  const RecordTable<StandbyPlan>& GetStandbyPlans() const { return standby_plans_; }

 private:
  // Returns the first non-null `select(locale)` over the locales at `position`, smallest first.
  template <typename Selector>
  auto SearchLocales(InstanceId instance, Vector3 position, const Selector& select) const
      -> std::invoke_result_t<Selector, const Locale&>;
  template <typename Predicate>
  const Shard* SearchShards(const ListenerKey& listener, const Predicate& is_match) const;

  RecordTable<Locale> locales_;
  RecordTable<ListenerOverride> overrides_;
  RecordTable<StandbyPlan> standby_plans_;
  uint32_t level_mask_ = 0;  // Bit `i` is set if a locale of level `i` has ever been inserted.
};

}  // namespace localemix
