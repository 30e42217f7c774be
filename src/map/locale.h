#pragma once

#include <cmath>
#include <compare>
#include <vector>

#include "base/bounded_vector.h"
#include "base/geometry.h"
#include "base/ids.h"
#include "base/random.h"

namespace localemix {

inline constexpr uint8_t kMaxLocaleLevel = 20;

// A node of an instance's quadtree: the square from (x, y) * 2^level, with sides of 2^level metres.
struct LocaleId {
  InstanceId instance{};
  uint8_t level = 0;
  int32_t x = 0;
  int32_t y = 0;
  LOCALEMIX_FIELDS(instance, level, x, y)
  auto operator<=>(const LocaleId&) const = default;

  template <typename State>
  friend State AbslHashValue(State state, const LocaleId& id) {
    return State::combine(std::move(state), id.instance, id.level, id.x, id.y);
  }
};

// `position` satisfies IsValidPosition, and `level` is at most kMaxLocaleLevel.
inline LocaleId GetLocaleId(InstanceId instance, Vector3 position, uint8_t level) {
  return {instance, level, static_cast<int32_t>(std::floor(position.x)) >> level,
          static_cast<int32_t>(std::floor(position.y)) >> level};
}

struct ListenerKey {
  PlayerId player_id{};
  InstanceId instance{};
  Vector3 position;
  SiteId cohort{};
};

constexpr uint8_t GetListenerHash(PlayerId player_id) {
  return static_cast<uint8_t>(HashInteger(ToInteger(player_id)) >> 56);
}

struct Ownership {
  NodeId owner = kNoNode;
  BoundedVector<SiteId, 2> standby_sites;  // In order of preference.
  LOCALEMIX_FIELDS(owner, standby_sites)
  bool operator==(const Ownership&) const = default;
};

// The listeners of a locale in `cohorts` whose GetListenerHash lies in an inclusive range.
struct Shard {
  SiteMask cohorts = kAllSites;
  uint8_t first_hash = 0;
  uint8_t last_hash = UINT8_MAX;
  Ownership ownership;
  LOCALEMIX_FIELDS(cohorts, first_hash, last_hash, ownership)
  bool operator==(const Shard&) const = default;
};

struct Locale {
  LocaleId id;
  std::vector<Shard> shards;  // The first that matches a listener applies.
  LOCALEMIX_FIELDS(id, shards)
  bool operator==(const Locale&) const = default;
};

// Takes precedence over the listener's shard.
struct ListenerOverride {
  PlayerId id{};
  Ownership ownership;
  LOCALEMIX_FIELDS(id, ownership)
  bool operator==(const ListenerOverride&) const = default;
};

}  // namespace localemix
