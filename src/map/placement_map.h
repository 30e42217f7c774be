#pragma once

#include <array>

#include "map/locale.h"
#include "map/record_table.h"

namespace localemix {

struct PlacementChange {
  TableChange<Locale> locales;
  TableChange<ListenerOverride> overrides;
  LOCALEMIX_FIELDS(locales, overrides)

  bool IsEmpty() const { return locales.IsEmpty() && overrides.IsEmpty(); }
};

// The part of the locale map that says which mixer should mix each listener.
class PlacementMap {
 public:
  void ApplyChange(const PlacementChange& change);
  // Returns the change that turns an empty PlacementMap into this one.
  PlacementChange ExportContents() const;
  Digest GetDigest() const;

  // Returns the smallest locale that contains `position`. Uninhabited space has none.
  const Locale* FindLocale(InstanceId instance, Vector3 position) const;
  const Shard* FindShard(const ListenerKey& listener) const;
  const ListenerOverride* FindOverride(const ListenerKey& listener) const;
  // Returns that of the listener's override or else of its shard, or null.
  const Ownership* FindOwnership(const ListenerKey& listener) const;

  const RecordTable<Locale>& GetLocales() const { return locales_; }
  const RecordTable<ListenerOverride>& GetOverrides() const { return overrides_; }

 private:
  RecordTable<Locale> locales_;
  RecordTable<ListenerOverride> overrides_;
  uint32_t level_mask_ = 0;  // Bit `i` is set if a locale of level `i` has ever been inserted.
};

}  // namespace localemix
