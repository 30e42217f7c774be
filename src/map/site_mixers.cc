#include "map/site_mixers.h"

#include <algorithm>
#include <limits>

#include "map/digest.h"

namespace localemix {
namespace {

// The inverse powers of the plastic number, times 2^64. Unlike a hash, this sequence has a low
// discrepancy, so the tiles of one town do not gather on one mixer.
constexpr uint64_t kStepX = 0xC13FA9A902A6328F;
constexpr uint64_t kStepY = 0x91E10DA5C79E7B1C;

// The four tiles around the origin count as one, because a small instance is centred there.
LocaleId GetTile(const LocaleId& locale) {
  const auto to_tile = [&](int32_t coordinate) {
    return (coordinate >> (kTileLevel - locale.level)) + (coordinate < 0 ? 1 : 0);
  };
  return {locale.instance, kTileLevel, to_tile(locale.x), to_tile(locale.y)};
}

// From 0 to 1, exclusive.
double GetTileFraction(const LocaleId& tile) {
  const uint64_t value = kStepX * static_cast<uint64_t>(tile.x) +
                         kStepY * static_cast<uint64_t>(tile.y) +
                         0x9E3779B97F4A7C15 * ToInteger(tile.instance);
  return std::ldexp(static_cast<double>(value >> 32), -32);
}

}  // namespace

void SiteMixers::SetMembers(std::span<const Member> members) {
  candidates_ = {};
  for (const Member& member : members) {
    if (member.role != MemberRole::kMixer) continue;
    std::vector<Candidate>& candidates = candidates_[ToInteger(member.site)];
    const double weight = std::max(1.0, 1.0 * member.capacity);
    candidates.push_back({member.id, member.state == MemberState::kActive, weight,
                          weight + (candidates.empty() ? 0 : candidates.back().cumulative_weight)});
  }
}

NodeId SiteMixers::FindMixer(const LocaleId& locale, SiteId site, MixerFilter is_eligible) const {
  const std::vector<Candidate>& candidates = candidates_[ToInteger(site)];
  if (candidates.empty()) return kNoNode;
  const LocaleId tile = GetTile(locale);
  const Candidate& first = *std::ranges::upper_bound(
      candidates, GetTileFraction(tile) * candidates.back().cumulative_weight, {},
      &Candidate::cumulative_weight);
  if (first.is_active && is_eligible(first.id)) return first.id;

  // Weighted rendezvous hashing.
  const Digest digest = ComputeDigest(tile);
  NodeId best_mixer = kNoNode;
  double best_score = std::numeric_limits<double>::infinity();
  for (const Candidate& candidate : candidates) {
    const double fraction = Random(digest + ToInteger(candidate.id)).DrawFraction();
    const double score = -std::log1p(-fraction) / candidate.weight;
    if (score < best_score && candidate.is_active && is_eligible(candidate.id)) {
      best_score = score;
      best_mixer = candidate.id;
    }
  }
  return best_mixer;
}

}  // namespace localemix
