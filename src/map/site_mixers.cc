#include "map/site_mixers.h"

#include <limits>

#include "map/digest.h"

namespace localemix {
namespace {

constexpr uint8_t kTileLevel = 9;  // 512 m.

}  // namespace

void SiteMixers::SetMembers(std::span<const Member> members) {
  candidates_ = {};
  for (const Member& member : members) {
    if (member.role != MemberRole::kMixer || member.state != MemberState::kActive) continue;
    candidates_[ToInteger(member.site)].push_back(
        {member.id, std::max(1.0, 1.0 * member.capacity)});
  }
}

NodeId SiteMixers::FindMixer(const ListenerKey& listener, SiteId site) const {
  const Digest tile = ComputeDigest(GetLocaleId(listener.instance, listener.position, kTileLevel));
  NodeId best_mixer = kNoNode;
  double best_score = std::numeric_limits<double>::infinity();
  for (const Candidate& candidate : candidates_[ToInteger(site)]) {
    const double fraction = Random(tile + ToInteger(candidate.id)).DrawFraction();
    const double score = -std::log1p(-fraction) / candidate.weight;
    if (score < best_score) {
      best_score = score;
      best_mixer = candidate.id;
    }
  }
  return best_mixer;
}

}  // namespace localemix
