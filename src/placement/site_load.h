#pragma once

#include <numeric>

#include "placement/load_model.h"

namespace localemix {

// One site's listeners in one region.
struct RegionDemand {
  float listener_count = 0;
  LoadCurve curve;
};

// Estimates the load on one site, whose mixers each decode the voices of a region that they share.
// A fill is a load divided by a capacity.
class SiteLoad {
 public:
  // Both arguments must outlive the object.
  SiteLoad(const LiveSite& site, std::span<const RegionLoad> region_loads)
      : site_(site),
        region_loads_(region_loads),
        listener_counts_(region_loads.size()),
        attachment_counts_(region_loads.size()) {}

  void AddListeners(size_t region, float listener_count) {
    listener_counts_[region] += listener_count;
    total_count_ += listener_count;
  }

  // They stay when listeners leave, whose voices then enter on second uplinks. Calls for different
  // regions may run in parallel.
  void AddAttachments(size_t region, float count) { attachment_counts_[region] += count; }
  // Adds listeners who are distributed like the whole population of `regions`.
  void AddAverageListeners(std::span<const Region> regions, float listener_count);

  float GetListenerCount() const { return total_count_; }
  float CountAttachments() const {
    return std::reduce(attachment_counts_.begin(), attachment_counts_.end());
  }
  // How many listeners the site can mix, if they are distributed like those added.
  float FindListenerCapacity(Headroom headroom) const;
  // Adds the listeners beyond `listener_capacity` to `excess_counts`, which is indexed by region.
  void AddExcessTo(float listener_capacity, std::span<float> excess_counts) const;
  // The share of further listeners, given by region, that the site can mix beside its own.
  float FindFittingShare(std::span<const float> added_counts) const;
  // The most headroom with which the added listeners fit the site. A cheer comes first.
  Headroom FindMaxHeadroom() const;
  // The lowest fill of all mixers that takes the added listeners. It may exceed 1.
  float FindEvenFill(Headroom headroom) const;
  std::vector<RegionDemand> GetDemands(Headroom headroom) const;
  // What each mixer of the site spends on relaying, whatever its listeners.
  float GetRelayLoad(Headroom headroom) const;
  // For a site that has `listener_count` listeners in `region`.
  LoadCurve GetCurve(size_t region, float listener_count, Headroom headroom) const;

 private:
  RegionDemand GetDemand(size_t region, float scale, Headroom headroom) const;
  // Whether `scale` times the added listeners fit mixers that are filled up to `fill`.
  bool HasRoom(float scale, Headroom headroom, float fill) const;

  const LiveSite& site_;
  std::span<const RegionLoad> region_loads_;
  std::vector<float> listener_counts_;  // Both by region.
  std::vector<float> attachment_counts_;
  float total_count_ = 0;
};

// Returns a SiteLoad for each site of `problem`, with its present attachments and no listeners.
std::vector<SiteLoad> MakeSiteLoads(const PlacementProblem& problem,
                                    std::span<const Region> regions,
                                    std::span<const RegionLoad> region_loads, WorkerPool& workers);

// Sets the relay share and the two listener capacities of each site of `problem`. The capacities
// follow from the listeners that the site has now. `site_loads` is from MakeSiteLoads.
void UpdateListenerCapacities(std::span<const Region> regions,
                              std::span<const RegionLoad> region_loads,
                              std::vector<SiteLoad> site_loads, WorkerPool& workers,
                              PlacementProblem& problem);

// For the listeners that the mixers have now. The loads are those of a cheer, so that a mixer which
// measures its capacity during one does not count as slow.
ListenerLoads EstimateListenerLoads(std::span<const Region> regions,
                                    std::span<const SiteLoad> site_loads);

}  // namespace localemix
