#include "placement/load_model.h"

#include <cmath>

namespace localemix {
namespace {

// CPU microseconds for each 20 ms frame. docs/placement.md gives their source.
constexpr float kConnectionCost = 12;  // A player's keepalives and probes.
constexpr float kUplinkCost = 45;      // For each attachment of a player who talks.
constexpr float kMixCost = 80;         // Encoding and sending, mostly in mixes of 10 ms.
constexpr float kPairCost = 0.05F;
constexpr float kDecodeCost = 46;

constexpr uint32_t kListenersPerThread = 200;
// At its capacity, a mixer is as busy as it can be without lengthening its mixes.
constexpr float kUtilizationAtCapacity = 0.85F;
constexpr float kBudgetPerThread =
    kUtilizationAtCapacity * static_cast<float>(kFrameDuration / 1us);
constexpr float kCostPerLoad = kBudgetPerThread / kListenersPerThread;

// The thread of the state machine limits a large mixer. An average listener costs it serial work,
// and work in fork-join sections, which use only a share of each further thread.
constexpr float kSerialCost = 4.4F;
constexpr float kSectionCost = 10;
constexpr float kSectionEfficiency = 0.5F;

constexpr float kUsualTalkShare = 0.1F;
constexpr float kCheerTalkShare = 0.7F;
// The share of players who join a cheer rises between these numbers of neighbours.
constexpr float kMinCrowdNeighborCount = 32;
constexpr float kFullCrowdNeighborCount = 128;
// Idle listeners added to each region, so that one voice does not double the load of a small one.
constexpr float kActivityDamping = 30;

// The expected activity of one region.
struct Activity {
  float speaker_count = 0;
  float pair_count = 0;
  float mix_count = 0;  // Listeners who hear a voice.

  void AddListener(float neighbor_count, float talk_share) {
    speaker_count += talk_share;
    pair_count += talk_share * neighbor_count;
    mix_count += 1 - std::exp(-talk_share * neighbor_count);
  }
};

float GetCheerTalkShare(float neighbor_count) {
  const float density = (neighbor_count - kMinCrowdNeighborCount) /
                        (kFullCrowdNeighborCount - kMinCrowdNeighborCount);
  return std::lerp(kUsualTalkShare, kCheerTalkShare, std::clamp(density, 0.0F, 1.0F));
}

RegionLoad EstimateRegionLoad(const Region& region, std::span<const float> neighbor_counts) {
  Activity usual;
  Activity cheering;
  float hearing_count = 0;
  region.VisitListeners([&](size_t index, const ProblemListener& listener) {
    usual.AddListener(neighbor_counts[index], kUsualTalkShare);
    cheering.AddListener(neighbor_counts[index], GetCheerTalkShare(neighbor_counts[index]));
    hearing_count += listener.is_hearing_voice ? 1.0F : 0.0F;
  });
  const auto population = static_cast<float>(std::max<size_t>(region.population, 1));
  const float reported_mix_share = hearing_count / (population + kActivityDamping);
  const auto make_terms = [&](const Activity& activity) {
    // The pairs and uplinks that a cheer adds weigh more, since they fall on the critical path.
    const auto weigh_count = [&](float Activity::*count) {
      return std::lerp(usual.*count, activity.*count, 1 / kSectionEfficiency);
    };
    const float listener_cost =
        kConnectionCost + kMixCost * std::max(activity.mix_count / population, reported_mix_share) +
        kPairCost * weigh_count(&Activity::pair_count) / population;
    return RegionLoad::Terms{
        listener_cost / kCostPerLoad,
        kUplinkCost * weigh_count(&Activity::speaker_count) / population / kCostPerLoad,
        kDecodeCost * activity.speaker_count / kCostPerLoad};
  };
  return {make_terms(usual), make_terms(cheering),
          usual.pair_count / (kUsualTalkShare * population * population)};
}

}  // namespace

uint32_t GetDefaultCapacity(size_t thread_count) {
  const auto threads = static_cast<float>(thread_count);
  const float critical_path_cost =
      kSerialCost + kSectionCost / std::lerp(1.0F, threads, kSectionEfficiency);
  return std::min<uint32_t>(kListenersPerThread * thread_count,
                            static_cast<uint32_t>(kBudgetPerThread / critical_path_cost));
}

LoadCurve RegionLoad::GetCurve(Headroom headroom, float attachments_per_listener) const {
  const auto get_term = [&](float Terms::*term) {
    return std::lerp(usual.*term, cheering.*term, headroom.cheer_level);
  };
  return {get_term(&Terms::listener_load) +
              attachments_per_listener * get_term(&Terms::attachment_load),
          get_term(&Terms::decode_load), audible_share,
          std::lerp(kConnectionCost / kCostPerLoad, 1.0F, headroom.join_level)};
}

std::vector<RegionLoad> EstimateRegionLoads(std::span<const Region> regions,
                                            const NeighborGrid& neighbors, WorkerPool& workers) {
  const std::vector<float> neighbor_counts = neighbors.CountNeighbors(workers);
  std::vector<RegionLoad> loads(regions.size());
  workers.RunTasks(regions.size(), [&](size_t index, size_t) {
    loads[index] = EstimateRegionLoad(regions[index], neighbor_counts);
  });
  return loads;
}

}  // namespace localemix
