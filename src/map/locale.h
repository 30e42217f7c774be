#pragma once

#include <cmath>
#include <compare>
#include <vector>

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
  auto operator<=>(const LocaleId&) const = default;  // NOLINT(modernize-use-nullptr)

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

inline constexpr int kListenerHashCount = 256;

// Divides a crowd among the mixers of a site.
constexpr uint8_t GetListenerHash(PlayerId player_id) {
  return static_cast<uint8_t>(HashInteger(ToInteger(player_id)) >> 56);
}

// One mixer's part of a locale: the listeners whose GetListenerHash lies in an inclusive range, and
// who are in `cohorts` or have an override, a standby or a second uplink in `site`.
struct Shard {
  SiteId site{};  // The owner's.
  NodeId owner = kNoNode;
  SiteMask cohorts = kAllSites;  // May be empty.
  uint8_t first_hash = 0;
  uint8_t last_hash = UINT8_MAX;
  LOCALEMIX_FIELDS(site, owner, cohorts, first_hash, last_hash)
  bool operator==(const Shard&) const = default;
};

struct Locale {
  LocaleId id;
  std::vector<Shard> shards;
  LOCALEMIX_FIELDS(id, shards)
  bool operator==(const Locale&) const = default;
};

// Mixes one listener in `site`, whatever its cohort. It stays valid while the listener travels,
// because the locale picks the mixer.
struct ListenerOverride {
  PlayerId id{};
  SiteId site{};
  LOCALEMIX_FIELDS(id, site)
  bool operator==(const ListenerOverride&) const = default;
};

}  // namespace localemix
