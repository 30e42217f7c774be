#include "placement/mixer_packing.h"

#include <numeric>

#include "placement/region_balancer.h"

namespace localemix {
namespace {

// A mixer's fill is its load divided by its capacity. Mixers are filled up to the target fill, and
// shed load above the maximum fill. Both follow the site's mean fill.
constexpr float kMinTargetFill = 0.5F;  // Below it, locality is worth more than balance.
// Punctual mixers take the load of late ones up to this, which keeps their headroom for bursts.
constexpr float kMaxPunctualFill = 0.65F;
constexpr float kTargetFillRatio = 1.02F;
constexpr float kMaxFillRatio = 1.35F;    // To the target, while that is below full capacity.
constexpr float kTightFillRatio = 1.04F;  // To the target, in a nearly full site.
constexpr float kMergeFillRatio = 0.9F;   // To the target, after a merge of two pieces.
// Of the target. Where no mixer has room, each hash value would otherwise become a shard.
constexpr float kMinPieceFill = 0.03F;
// A mixer sheds listeners of a split crowd above this multiple of an even share.
constexpr float kMaxShareRatio = 1.1F;
// A smaller region is a crowd too if its decoding alone has this share of the least crowd's load.
constexpr float kCrowdDecodeShare = 0.3F;
// Of the capacity of a busy mixer that gets more of a crowd.
constexpr float kMaxOtherShare = 0.3F;
constexpr size_t kNoMixer = SIZE_MAX;

// A hash range of one region.
struct Piece {
  int first_hash = 0;
  int hash_count = kListenerHashCount;
  size_t mixer = kNoMixer;         // Index into LiveSite::mixers.
  size_t mapped_mixer = kNoMixer;  // The same for its owner in the map.
};

// Returns `site` with the capacities that its mixers carry without running late, and as much of the
// rest as it needs for `load`. A late mixer nearby is better than a punctual one in another site.
LiveSite PreferPunctualMixers(LiveSite site, float load) {
  for (LiveMixer& mixer : site.mixers) {
    const float capacity = mixer.typical_capacity.value_or(mixer.capacity);
    site.capacity += capacity - std::exchange(mixer.capacity, capacity);
  }
  float late_capacity = 0;
  for (const LiveMixer& mixer : site.mixers)
    late_capacity += mixer.capacity * (1 - mixer.punctual_share);
  const float avoided_capacity = std::min(site.capacity - load / kMaxPunctualFill, late_capacity);
  if (avoided_capacity <= 0) return site;
  site.capacity -= avoided_capacity;
  for (LiveMixer& mixer : site.mixers)
    mixer.capacity *= 1 - (1 - mixer.punctual_share) * avoided_capacity / late_capacity;
  return site;
}

class SitePacker {
 public:
  SitePacker(const LiveSite& site, std::span<const Region> regions, const SiteLoad& site_load,
             const SiteMixers& defaults, float reserve_count)
      : live_mixers_(site.mixers), regions_(regions), defaults_(defaults), pieces_(regions.size()) {
    size_t population = 1;
    for (const Region& region : regions) population += region.population;
    reserve_share_ = reserve_count / static_cast<float>(population);
    const Headroom headroom = site_load.FindMaxHeadroom();
    const float load = site_load.FindEvenFill(headroom) * site.capacity;
    site_ = PreferPunctualMixers(site, load);
    demands_ = site_load.GetDemands(headroom);
    relay_load_ = site_load.GetRelayLoad(headroom);
    mixer_loads_.assign(site.mixers.size(), relay_load_);
    const float mixer_capacity = GetMeanCapacity();
    float decode_fill = 0;
    for (size_t region = 0; region < regions.size(); ++region) {
      const auto& [listener_count, curve] = demands_[region];
      decode_fill = std::max(decode_fill, GetDecodeLoad(region) / mixer_capacity);
      split_fill_ = std::max(split_fill_, curve.GetMinSplitLoad(listener_count) / mixer_capacity);
    }
    // A split repeats the decoding, so only the rest of a mixer is left half empty.
    const float min_fill = std::lerp(std::min(decode_fill, 1.0F), 1.0F, kMinTargetFill);
    target_fill_ = std::max({min_fill, split_fill_, load / site_.capacity * kTargetFillRatio});
    max_fill_ = std::clamp(1.0F, target_fill_ * kTightFillRatio, target_fill_ * kMaxFillRatio);
    crowd_load_ = target_fill_ * mixer_capacity / 2;
    for (size_t region = 0; region < regions.size(); ++region)
      needed_counts_.push_back(CountNeededMixers(region));
  }

  SitePacking PackRegions() {
    std::vector<size_t> order(regions_.size());
    std::iota(order.begin(), order.end(), 0);
    const auto crowds_end = std::stable_partition(order.begin(), order.end(),
                                                  [&](size_t region) { return IsCrowd(region); });
    // Each mixer of a crowd decodes all of it, so crowds get whole mixers and the rest makes way.
    const std::span crowds(order.begin(), crowds_end);
    const std::span others(crowds_end, order.end());
    for (const size_t region : crowds) LoadMappedPieces(region);
    for (const size_t region : crowds) ShedUnevenShares(region);
    for (size_t mixer = 0; mixer < mixer_loads_.size(); ++mixer) ShedLoad(mixer, crowds);
    for (const size_t region : crowds) AssignPieces(region);
    MergeSparePieces(crowds);
    for (const size_t region : others) LoadMappedPieces(region);
    for (const size_t region : others) AssignPieces(region);
    MergeSparePieces(others);
    // A mixer keeps the room for its part of a crowd both before and after a deferred move.
    std::vector<BaseLoad> base_loads = SumBaseLoads(crowds, others);
    for (const size_t region : crowds) DeferMovesToBusyMixers(region);
    std::ranges::transform(
        base_loads, SumBaseLoads(crowds, others), base_loads.begin(),
        [](const BaseLoad& a, const BaseLoad& b) { return a.load < b.load ? b : a; });
    BalanceWholeRegions(base_loads, others);
    std::vector<std::vector<Shard>> shards(regions_.size());
    for (const size_t region : order) shards[region] = MakeShards(region);
    return {std::move(shards)};
  }

 private:
  void MergeSparePieces(std::span<const size_t> group) {
    for (const size_t region : group) MergeShrunkenCrowd(region);
    for (const size_t region : group) RemoveSpareOwner(region);
  }

  // Without the listeners that only the loss of another site would add.
  float CountPlannedListeners(size_t region) const {
    const float count = demands_[region].listener_count -
                        reserve_share_ * static_cast<float>(regions_[region].population);
    return std::max(std::round(count), 0.0F);
  }

  WholeRegion DescribeWholeRegion(size_t region) const {
    const Piece& piece = pieces_[region].front();
    const size_t default_mixer = FindDefaultMixer(region);
    // The balancer limits the number of listeners by itself.
    LoadCurve curve = demands_[region].curve;
    curve.min_listener_load = 0;
    return {.region = region,
            .mixer = piece.mixer,
            .default_mixer = default_mixer != kNoMixer ? default_mixer : piece.mixer,
            .listener_count = CountPlannedListeners(region),
            .load = curve.GetLoad(CountPlannedListeners(region)),
            .failover_load = GetLoad(region),
            .move_cost =
                piece.mixer == piece.mapped_mixer ? GetInteriorShare(region, piece.mixer) : -1};
  }

  bool IsWhole(size_t region) const { return GetShare(region, pieces_[region].front().mixer) == 1; }

  std::vector<BaseLoad> SumBaseLoads(std::span<const size_t> crowds,
                                     std::span<const size_t> others) const {
    std::vector<BaseLoad> base_loads(mixer_loads_.size(), {relay_load_});
    const auto add_region = [&](size_t region) {
      for (const size_t mixer : ListOwners(region)) {
        const float share = GetShare(region, mixer);
        base_loads[mixer].load += GetLoad(region, share);
        base_loads[mixer].listener_count += share * CountPlannedListeners(region);
        base_loads[mixer].has_crowd |= IsCrowd(region);
      }
    };
    std::ranges::for_each(crowds, add_region);
    for (const size_t region : others) {
      if (!IsWhole(region)) add_region(region);
    }
    return base_loads;
  }

  void BalanceWholeRegions(std::span<const BaseLoad> base_loads, std::span<const size_t> others) {
    std::vector<WholeRegion> whole_regions;
    for (const size_t region : others) {
      if (IsWhole(region)) whole_regions.push_back(DescribeWholeRegion(region));
    }
    BalanceRegions(live_mixers_, base_loads, whole_regions);
    for (const WholeRegion& whole : whole_regions) pieces_[whole.region] = {{.mixer = whole.mixer}};
  }

  // kNoMixer unless `mixer_id` is live.
  size_t FindMixerIndex(NodeId mixer_id) const {
    const auto mixer = std::ranges::find(site_.mixers, mixer_id, &LiveMixer::id);
    return mixer != site_.mixers.end() ? mixer - site_.mixers.begin() : kNoMixer;
  }
  // As the mixers compute it for joins, and for the listeners of a mixer that has failed.
  size_t FindDefaultMixer(size_t region) const {
    return FindMixerIndex(
        defaults_.FindMixer(regions_[region].leaves.front().id, site_.id,
                            [&](NodeId id) { return FindMixerIndex(id) != kNoMixer; }));
  }

  bool IsCrowd(size_t region) const {
    return GetLoad(region) >= crowd_load_ ||
           GetDecodeLoad(region) >= kCrowdDecodeShare * crowd_load_;
  }
  float GetDecodeLoad(size_t region) const {
    return demands_[region].curve.GetDecodeLoad(demands_[region].listener_count);
  }
  // The load on a mixer that has `share` of the hash range of `region`.
  float GetLoad(size_t region, float share = 1) const {
    return demands_[region].curve.GetLoad(share * demands_[region].listener_count);
  }
  // The load that `hash_count` more hash values of `region` add to `mixer`.
  float GetAddedLoad(size_t region, size_t mixer, int hash_count) const {
    const float share = GetShare(region, mixer);
    return GetLoad(region, share + static_cast<float>(hash_count) / kListenerHashCount) -
           GetLoad(region, share);
  }
  float GetRoom(size_t mixer, float fill) const {
    return fill * site_.mixers[mixer].capacity - mixer_loads_[mixer];
  }

  // The fewest mixers that take equal shares of `region` within the target fill, once it has grown.
  size_t CountNeededMixers(size_t region) const {
    const float max_load =
        (target_fill_ * GetMeanCapacity() - relay_load_) / regions_[region].growth;
    size_t count = 1;
    while (count < site_.mixers.size() && GetLoad(region, 1 / static_cast<float>(count)) > max_load)
      ++count;
    return count;
  }
  float GetMeanCapacity() const { return site_.capacity / static_cast<float>(site_.mixers.size()); }
  // The largest share of `region` that `mixer` is given. Even shares stay even as a crowd grows.
  float GetMaxShare(size_t region, size_t mixer) const {
    const float share = std::max(1.0F, site_.mixers[mixer].capacity / GetMeanCapacity()) /
                        static_cast<float>(needed_counts_[region]);
    return std::ceil(share * kListenerHashCount) / kListenerHashCount;
  }

  void SetMixer(size_t region, Piece& piece, size_t mixer) {
    if (const size_t old_mixer = std::exchange(piece.mixer, kNoMixer); old_mixer != kNoMixer)
      mixer_loads_[old_mixer] -= GetAddedLoad(region, old_mixer, piece.hash_count);
    if (mixer != kNoMixer) mixer_loads_[mixer] += GetAddedLoad(region, mixer, piece.hash_count);
    piece.mixer = mixer;
  }

  // Splits the unassigned piece `index` so that its first part takes `mixer` to the target fill.
  void SplitPiece(size_t region, size_t index, size_t mixer) {
    const RegionDemand& demand = demands_[region];
    if (demand.listener_count == 0) return;
    const float share = GetShare(region, mixer);
    const float max_share = std::min(
        GetMaxShare(region, mixer),
        demand.curve.GetListenerCount(GetLoad(region, share) + GetRoom(mixer, target_fill_)) /
            demand.listener_count);
    const float min_share = kMinPieceFill * target_fill_ * site_.mixers[mixer].capacity /
                            (demand.listener_count *
                             std::max(demand.curve.listener_load, demand.curve.min_listener_load));
    const auto hash_count = static_cast<int>(std::clamp<float>(
        std::max(max_share - share, min_share) * kListenerHashCount, 1, kListenerHashCount));
    CutPiece(region, index, hash_count);
  }

  // Shortens piece `index` to at most `hash_count` hash values. The rest becomes the next piece.
  void CutPiece(size_t region, size_t index, int hash_count) {
    Piece& piece = pieces_[region][index];
    if (hash_count >= piece.hash_count) return;
    const Piece rest{piece.first_hash + hash_count, piece.hash_count - hash_count, piece.mixer,
                     piece.mapped_mixer};
    piece.hash_count = hash_count;
    pieces_[region].insert(pieces_[region].begin() + static_cast<ptrdiff_t>(index) + 1, rest);
  }

  int CountHashes(size_t region, size_t mixer) const {
    int hash_count = 0;
    for (const Piece& piece : pieces_[region])
      hash_count += piece.mixer == mixer ? piece.hash_count : 0;
    return hash_count;
  }
  // The share of the hash range of `region` that `mixer` has.
  float GetShare(size_t region, size_t mixer) const {
    return static_cast<float>(CountHashes(region, mixer)) / kListenerHashCount;
  }

  // The weight of the borders between `region` and the regions of `mixer`.
  float GetAffinity(size_t region, size_t mixer) const {
    float affinity = 0;
    for (const RegionBorder& border : regions_[region].borders)
      affinity += border.weight * GetShare(border.other_region, mixer);
    return affinity;
  }

  // The same as a share of all its borders.
  float GetInteriorShare(size_t region, size_t mixer) const {
    float border_weight = std::numeric_limits<float>::min();
    for (const RegionBorder& border : regions_[region].borders) border_weight += border.weight;
    return GetAffinity(region, mixer) / border_weight;
  }

  void LoadMappedPieces(size_t region) {
    int next_hash = 0;
    for (const Shard& shard : regions_[region].mapped_shards) {
      if (shard.site != site_.id || shard.first_hash != next_hash || shard.last_hash < next_hash)
        continue;
      pieces_[region].push_back({next_hash, shard.last_hash + 1 - next_hash});
      SetMixer(region, pieces_[region].back(), FindMixerIndex(shard.owner));
      pieces_[region].back().mapped_mixer = pieces_[region].back().mixer;
      next_hash = shard.last_hash + 1;
    }
    if (next_hash < kListenerHashCount)
      pieces_[region].push_back({next_hash, kListenerHashCount - next_hash});
    if (pieces_[region].size() > 1 && GetLoad(region) < crowd_load_ / 8) MergePieces(region);
    if (Piece& piece = pieces_[region].front();
        pieces_[region].size() == 1 && piece.mixer == kNoMixer && needed_counts_[region] == 1)
      SetMixer(region, piece, FindDefaultMixer(region));
  }

  // Leaves `region` with one unassigned piece.
  void MergePieces(size_t region) {
    for (Piece& piece : pieces_[region]) SetMixer(region, piece, kNoMixer);
    pieces_[region] = {Piece{}};
  }

  // The mixers that have a part of `region`, by descending share.
  std::vector<size_t> ListOwners(size_t region) const {
    std::vector<size_t> owners;
    for (size_t mixer = 0; mixer < mixer_loads_.size(); ++mixer) {
      if (GetShare(region, mixer) > 0) owners.push_back(mixer);
    }
    std::ranges::stable_sort(owners, std::greater{},
                             [&](size_t mixer) { return GetShare(region, mixer); });
    return owners;
  }

  // Divides the smallest share of `region` among its other owners, if they have the room.
  void RemoveSpareOwner(size_t region) {
    std::vector<Piece>& pieces = pieces_[region];
    if (pieces.size() <= needed_counts_[region]) return;
    std::vector<size_t> owners = ListOwners(region);
    if (owners.size() <= needed_counts_[region]) return;
    const size_t spare_owner = owners.back();
    owners.pop_back();
    const int hash_count = (kListenerHashCount - 1) / static_cast<int>(owners.size()) + 1;
    const auto count_missing = [&](size_t mixer) {
      return std::max(0, hash_count - CountHashes(region, mixer));
    };
    const auto has_room = [&](size_t mixer) {
      return GetRoom(mixer, kMergeFillRatio * target_fill_) >=
             GetAddedLoad(region, mixer, count_missing(mixer));
    };
    if (!std::ranges::all_of(owners, has_room)) return;
    for (size_t index = 0; index < pieces.size(); ++index) {
      if (pieces[index].mixer != spare_owner) continue;
      while (count_missing(owners.back()) == 0) owners.pop_back();
      CutPiece(region, index, count_missing(owners.back()));
      SetMixer(region, pieces[index], owners.back());
    }
  }

  void ShedUnevenShares(size_t region) {
    if (needed_counts_[region] == 1) return;
    std::vector<Piece>& pieces = pieces_[region];
    const std::vector<size_t> owners = ListOwners(region);
    // A further mixer repeats the decoding, so it is added only for one that will be overfull.
    const bool has_enough_owners = owners.size() >= needed_counts_[region];
    for (const size_t mixer : owners) {
      const float share = GetShare(region, mixer);
      const float max_share = GetMaxShare(region, mixer);
      const bool is_overfull = regions_[region].growth * GetLoad(region, share) + relay_load_ >
                               max_fill_ * site_.mixers[mixer].capacity;
      if (has_enough_owners ? share <= kMaxShareRatio * max_share : !is_overfull) continue;
      for (size_t index = pieces.size(); index-- > 0 && GetShare(region, mixer) > max_share;) {
        if (pieces[index].mixer != mixer) continue;
        SetMixer(region, pieces[index], kNoMixer);
        if (GetShare(region, mixer) >= max_share) continue;
        SplitPiece(region, index, mixer);
        SetMixer(region, pieces[index], mixer);
        break;
      }
    }
  }

  // Brings an overfull mixer down to the target fill. Of `group`, it sheds the regions at the edge
  // of its territory first.
  void ShedLoad(size_t mixer, std::span<const size_t> group) {
    if (GetRoom(mixer, max_fill_) >= 0) return;
    std::vector<std::pair<float, size_t>> order;
    for (const size_t region : group) {
      if (GetLoad(region, GetShare(region, mixer)) == 0) continue;
      order.emplace_back(GetInteriorShare(region, mixer), region);
    }
    std::sort(order.begin(), order.end());
    for (const auto& [interior_share, region] : order) ShedRegion(mixer, region);
  }

  void ShedRegion(size_t mixer, size_t region) {
    std::vector<Piece>& pieces = pieces_[region];
    const bool needs_split = GetLoad(region) > max_fill_ * site_.mixers[mixer].capacity;
    for (size_t index = pieces.size(); index-- > 0 && GetRoom(mixer, target_fill_) < 0;) {
      if (pieces[index].mixer != mixer) continue;
      SetMixer(region, pieces[index], kNoMixer);
      if (!needs_split || GetRoom(mixer, target_fill_) < GetAddedLoad(region, mixer, 1)) continue;
      SplitPiece(region, index, mixer);
      SetMixer(region, pieces[index], mixer);
    }
  }

  // Returns the mixer that can take `piece` within `fill`, or kNoMixer. It prefers one that has a
  // part of the same region, then the neighbours' mixers, and then the one with the most room.
  size_t FindMixer(size_t region, const Piece& piece, float fill) const {
    size_t best_mixer = kNoMixer;
    std::tuple<float, float, float> best_score;
    for (size_t mixer = 0; mixer < mixer_loads_.size(); ++mixer) {
      if (mixer == piece.mixer ||
          GetRoom(mixer, fill) < GetAddedLoad(region, mixer, piece.hash_count))
        continue;
      const float share = GetShare(region, mixer);
      if (share + static_cast<float>(piece.hash_count) / kListenerHashCount >
          GetMaxShare(region, mixer))
        continue;
      const std::tuple score(share, GetAffinity(region, mixer), GetRoom(mixer, fill));
      if (best_mixer == kNoMixer || score > best_score)
        std::tie(best_mixer, best_score) = std::tie(mixer, score);
    }
    return best_mixer;
  }

  // Returns the mixer with the most room once it decodes the voices of `region`. It prefers one
  // that has less than an even share.
  size_t FindEmptiestMixer(size_t region) const {
    const auto get_room = [&](size_t mixer) {
      const float room = GetRoom(mixer, target_fill_) - GetAddedLoad(region, mixer, 1);
      return std::pair(room > 0 && GetShare(region, mixer) < GetMaxShare(region, mixer), room);
    };
    size_t emptiest = 0;
    for (size_t mixer = 1; mixer < mixer_loads_.size(); ++mixer) {
      if (get_room(mixer) > get_room(emptiest)) emptiest = mixer;
    }
    return emptiest;
  }

  // The owner with the most room, if `region` has enough of them and a further one would spend most
  // of its time on decoding. Otherwise kNoMixer.
  size_t FindLastOwner(size_t region) const {
    const std::vector<size_t> owners = ListOwners(region);
    if (owners.size() < needed_counts_[region] || 2 * GetDecodeLoad(region) < GetMeanCapacity())
      return kNoMixer;
    return std::ranges::max(owners, {}, [&](size_t mixer) { return GetRoom(mixer, target_fill_); });
  }

  void AssignPieces(size_t region) {
    std::vector<Piece>& pieces = pieces_[region];
    for (size_t index = 0; index < pieces.size(); ++index) {
      if (pieces[index].mixer != kNoMixer) continue;
      size_t mixer = FindMixer(region, pieces[index], target_fill_);
      if (mixer == kNoMixer)
        mixer = FindMixer(region, pieces[index], (target_fill_ + 2 * max_fill_) / 3);
      if (mixer == kNoMixer) mixer = FindLastOwner(region);
      if (mixer == kNoMixer) {
        mixer = FindEmptiestMixer(region);
        SplitPiece(region, index, mixer);
      }
      SetMixer(region, pieces[index], mixer);
    }
  }

  void MergeShrunkenCrowd(size_t region) {
    if (pieces_[region].size() == 1) return;
    for (Piece& piece : pieces_[region]) {
      const size_t mixer = FindMixer(region, piece, kMergeFillRatio * target_fill_);
      if (mixer != kNoMixer && GetShare(region, mixer) >= GetShare(region, piece.mixer))
        SetMixer(region, piece, mixer);
    }
  }

  // Whether `mixer` can take its planned part of `region` on top of its measured load, or has the
  // region's voices already and few other listeners.
  bool IsReady(size_t region, size_t mixer) const {
    const LiveMixer& live = site_.mixers[mixer];
    const float load = live.measured_load + GetLoad(region, GetShare(region, mixer));
    if (load <= kMaxFill * std::max(split_fill_, 1.0F) * live.capacity) return true;
    float count = 0;
    regions_[region].VisitListeners([&](size_t, const ProblemListener& listener) {
      count += listener.mixer == live.id ? 1 : 0;
    });
    return count > 0 && live.listener_count - count <= kMaxOtherShare * live.capacity;
  }

  // A mixer's first part of a crowd waits until the regions that make way for it have left.
  void DeferMovesToBusyMixers(size_t region) {
    std::vector<Piece> pieces = pieces_[region];
    for (Piece& piece : pieces) {
      const bool is_moving = piece.mapped_mixer != kNoMixer && piece.mapped_mixer != piece.mixer;
      if (is_moving && !IsReady(region, piece.mixer)) piece.mixer = piece.mapped_mixer;
    }
    pieces_[region] = std::move(pieces);
  }

  std::vector<Shard> MakeShards(size_t region) const {
    std::vector<Shard> shards;
    for (const Piece& piece : pieces_[region]) {
      const NodeId owner = site_.mixers[piece.mixer].id;
      if (shards.empty() || shards.back().owner != owner) {
        shards.push_back({.site = site_.id,
                          .owner = owner,
                          .cohorts = 0,
                          .first_hash = static_cast<uint8_t>(piece.first_hash)});
      }
      shards.back().last_hash = static_cast<uint8_t>(piece.first_hash + piece.hash_count - 1);
    }
    return shards;
  }

  std::span<const LiveMixer> live_mixers_;
  LiveSite site_;  // With the capacities that crowds may use.
  std::span<const Region> regions_;
  const SiteMixers& defaults_;
  std::vector<RegionDemand> demands_;
  std::vector<std::vector<Piece>> pieces_;  // By region, ordered by hash, without gaps.
  float reserve_share_ = 0;                 // Of each region's population.
  std::vector<float> mixer_loads_;
  std::vector<size_t> needed_counts_;  // CountNeededMixers, by region.
  float relay_load_ = 0;               // Of each mixer.
  float split_fill_ = 0;               // The highest LoadCurve::GetMinSplitLoad, as a fill.
  float target_fill_ = 0;
  float max_fill_ = 0;
  float crowd_load_ = 0;  // A region with this load counts as a crowd: half of a mixer's target.
};

}  // namespace

SitePacking PackRegions(const LiveSite& site, std::span<const Region> regions,
                        const SiteLoad& site_load, const SiteMixers& defaults,
                        float reserve_count) {
  return SitePacker(site, regions, site_load, defaults, reserve_count).PackRegions();
}

}  // namespace localemix
