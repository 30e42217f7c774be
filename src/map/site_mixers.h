#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <span>
#include <vector>

#include "map/locale.h"
#include "protocol/member.h"

namespace localemix {

// Tiles, of 1,024 m, are the roots of the quadtrees and the units of SiteMixers.
inline constexpr uint8_t kTileLevel = 10;

using MixerFilter = absl::FunctionRef<bool(NodeId)>;

// Gives each tile a default mixer in each site, from the members alone. So neighbours share a mixer
// before the controller knows of them. Any large area is divided in proportion to the capacities,
// and sites of one size divide it alike, which keeps a tile's frames between gateways.
class SiteMixers {
 public:
  void SetMembers(std::span<const Member> members);
  // The default mixer of the tile that contains `locale`, whose level is at most kTileLevel. If
  // that is inactive or not `is_eligible`, its tiles spread over the others. kNoNode if none
  // remains.
  NodeId FindMixer(const LocaleId& locale, SiteId site, MixerFilter is_eligible) const;

 private:
  struct Candidate {
    NodeId id{};
    bool is_active = false;
    double weight = 0;
    double cumulative_weight = 0;  // With its own.
  };
  std::array<std::vector<Candidate>, kMaxSites> candidates_;
};

}  // namespace localemix
