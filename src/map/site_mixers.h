#pragma once

#include <array>
#include <span>
#include <vector>

#include "map/locale.h"
#include "protocol/member.h"

namespace localemix {

// Divides the world among each site's active mixers by weighted rendezvous hashing of tiles.
// Neighbours share a mixer, and a change of membership moves only the affected mixer's tiles.
class SiteMixers {
 public:
  void SetMembers(std::span<const Member> members);
  // Returns kNoNode if `site` has no active mixer.
  NodeId FindMixer(const ListenerKey& listener, SiteId site) const;

 private:
  struct Candidate {
    NodeId id{};
    double weight = 0;
  };
  std::array<std::vector<Candidate>, kMaxSites> candidates_;
};

}  // namespace localemix
