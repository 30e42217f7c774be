#pragma once

#include <optional>
#include <span>
#include <string>

#include "protocol/media.h"
#include "protocol/member.h"

namespace localemix {

enum class Policy : uint8_t {
  kDeadline,
  kMinSum,
  kNearest,
  kNearestRouted,
  kCentral,
  kMaxValue = kCentral,
};

// Whether `policy` uses relays and second uplinks.
constexpr bool UsesRouting(Policy policy) {
  return policy == Policy::kDeadline || policy == Policy::kNearestRouted;
}

struct ListenerKey {
  PlayerId player_id{};
  InstanceId instance{};
  Vector3 position;
  SiteId cohort{};
};

struct Assignment {
  NodeId owner = kNoNode;  // kNoNode: the map has no opinion, and the listener stays.
  bool is_override = false;
};

// What a moderator has decided about one player.
struct Sanction {
  bool is_muted = false;
  bool is_banned = false;
  UnixTime kicked_at{};  // Tokens issued before this time are refused.
  LOCALEMIX_FIELDS(is_muted, is_banned, kicked_at)
  bool operator==(const Sanction&) const = default;
};

// One epoch of the cluster's replicated state: membership, locales, shards, overrides, sanctions
// and settings.
class LocaleMap {
 public:
  Epoch GetEpoch() const;
  Policy GetPolicy() const;
  const WorldSettings& GetWorldSettings() const;
  // Mixers and controllers, ordered by ID.
  std::span<const Member> GetMembers() const;
  const Member* FindMember(NodeId id) const;
  Sanction GetSanction(PlayerId player_id) const;

  Assignment FindAssignment(const ListenerKey& listener) const;
  // The mixer of `site` that serves the listener's part of the world, or kNoNode if the site has
  // none. Standbys and second uplinks attach to it, which keeps their subscriptions local.
  NodeId FindSiteMixer(const ListenerKey& listener, SiteId site) const;
  // The site with capacity reserved for this listener, should `owner_site` be lost.
  std::optional<SiteId> FindStandbySite(const ListenerKey& listener, SiteId owner_site) const;
};

}  // namespace localemix
