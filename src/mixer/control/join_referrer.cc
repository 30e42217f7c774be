#include "mixer/control/join_referrer.h"

#include <algorithm>

#include "mixer/rendezvous_hash.h"

namespace localemix {
namespace {

// All joins of a tile go to one owner, whose advertisement may be half a second old.
constexpr uint32_t kMinOwnerRoom = 16;

}  // namespace

bool JoinReferrer::HasSpareRoom(NodeId mixer_id) const {
  return view_.peer_capacities.CountFreeForJoins(mixer_id) >
             GetContendedRoom(view_.self.capacity) &&
         view_.peer_capacities.GetLevel(mixer_id) < OverloadLevel::kSaturated;
}

std::optional<Address> JoinReferrer::FindOwner(const PlayerState& state) const {
  const SiteId site = view_.self.site;
  const NodeId id = view_.map.FindSiteMixer(
      {state.player_id, state.instance, state.position}, site, [&](NodeId candidate) {
        return candidate == view_.self.id ||
               (view_.roster.FindMixer(site, candidate) != nullptr && HasSpareRoom(candidate) &&
                view_.peer_capacities.CountFreeForJoins(candidate) >= kMinOwnerRoom);
      });
  const MixerEndpoint* owner = view_.roster.FindMixer(site, id);
  return owner != nullptr && id != view_.self.id ? std::optional(owner->address) : std::nullopt;
}

std::optional<Address> JoinReferrer::FindMixerWithRoom(PlayerId player_id) {
  if (std::exchange(view_version_, view_.version) != view_.version) UpdateCandidates();
  const auto best = std::ranges::max_element(candidates_, {}, [&](const MixerEndpoint& mixer) {
    return ComputeRendezvousScore(player_id, mixer.id);
  });
  return best != candidates_.end() ? std::optional(best->address) : std::nullopt;
}

void JoinReferrer::UpdateCandidates() {
  candidates_.clear();
  std::pair<bool, int> best_rank{true, INT_MAX};
  for (size_t index = 0; index < kMaxSites; ++index) {
    for (const MixerEndpoint& mixer : view_.roster.GetMixers(static_cast<SiteId>(index))) {
      if (mixer.id == view_.self.id || view_.peer_capacities.CountFreeForJoins(mixer.id) == 0 ||
          view_.peer_capacities.GetLevel(mixer.id) >= OverloadLevel::kBacklogged)
        continue;
      const std::pair<bool, int> rank{!HasSpareRoom(mixer.id),
                                      view_.site_delays.GetDelay(mixer.site)};
      if (rank < best_rank) candidates_.clear();
      best_rank = std::min(best_rank, rank);
      if (rank == best_rank) candidates_.push_back(mixer);
    }
  }
}

}  // namespace localemix
