#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <span>
#include <vector>

#include "protocol/member.h"
#include "protocol/site_delays.h"

namespace localemix {

// Names the home mixers of each player: one in each site, or more if there are under three sites.
// The result depends only on the mixers' IDs and sites, so all mixers with the same digest agree.
class HomeTable {
 public:
  struct Home {
    NodeId id{};
    SiteId site{};
    bool operator==(const Home&) const = default;
  };
  using Homes = absl::InlinedVector<Home, 16>;

  void SetMembers(std::span<const Member> members);

  uint64_t GetDigest() const { return digest_; }
  std::span<const NodeId> GetSiteMixers(SiteId site) const { return mixers_[ToInteger(site)]; }
  Homes ListHomes(PlayerId player_id) const;
  Homes ListSiteHomes(PlayerId player_id, SiteId site) const;
  bool IsHome(PlayerId player_id, const Member& mixer) const;

 private:
  void AppendSiteHomes(PlayerId player_id, SiteId site, Homes& homes) const;

  std::array<std::vector<NodeId>, kMaxSites> mixers_;
  SiteMask sites_ = 0;
  size_t site_home_count_ = 1;
  uint64_t digest_ = 0;
};

}  // namespace localemix
