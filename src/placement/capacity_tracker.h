#pragma once

#include <limits>
#include <map>
#include <optional>

#include "map/locale_map.h"
#include "placement/measured_capacity.h"
#include "placement/placement_input.h"
#include "placement/punctuality_tracker.h"

namespace localemix {

// At its capacity, a mixer is as busy as it can be without lengthening its mixes.
inline constexpr float kUtilizationAtCapacity = 0.85F;
// Above their capacity, mixers lengthen their mixes. That adds less delay than a distant site.
inline constexpr float kMaxFill = 1.2F;

struct LiveMixer {
  NodeId id{};
  float capacity = 0;       // In the unit of load_model.h; at least 1.
  float measured_load = 0;  // From its reported utilization.
  float crowd_capacity = std::numeric_limits<float>::infinity();  // In listeners.
  // The share of `capacity` that it carries without running late. Packing avoids the rest while
  // the site has other room.
  float punctual_share = 1;
  float listener_limit = kUnlimitedCount;  // The lower of the configured and the measured one.
  float join_limit =
      kUnlimitedCount;  // With as many, it refers the joins of its regions to others.
  float listener_count = 0;
  // Replaces `capacity` for crowds, which the noise of that would scatter over further mixers.
  std::optional<float> typical_capacity;
  bool has_spare_time = true;
};

// A site with at least one mixer that accepts listeners.
struct LiveSite {
  SiteId id{};
  std::vector<LiveMixer> mixers;
  float capacity = 0;  // The sum over `mixers`.
  uint32_t standby_count = 0;
  float relay_share = 0;  // Of all frames between sites, those that this one relays.
  // The listeners that `capacity` carries: usually, and while the crowds among them cheer.
  float listener_capacity = 0;
  float cheer_listener_capacity = 0;
  // From its mixers' reports: the listeners that they should have and would grant, how many more
  // they have the time for now, and their mean utilization.
  float measured_limit = kUnlimitedCount;
  float free_count = kUnlimitedCount;
  float utilization = 0;
};

// The solver numbers the live sites densely, in the order of their IDs.
using SiteIndex = uint8_t;
inline constexpr SiteIndex kNoSite = UINT8_MAX;

struct LiveCluster {
  std::vector<LiveSite> sites;
  std::array<SiteIndex, UINT8_MAX + 1> site_indices{};  // By SiteId.
  double cheer_level = 1;  // From 0 to 1: the share of a cheer that the site limits leave room for.

  // kNoSite if `site` is not live.
  SiteIndex GetSiteIndex(SiteId site) const { return site_indices[ToInteger(site)]; }
  // How many listeners each site may be given. The limits add up to at least `listener_count`: an
  // overloaded cluster is overloaded evenly.
  std::vector<int> GetSiteLimits(size_t listener_count) const;
};

// What the load model says about the present listeners of a mixer, while their crowds cheer.
struct ListenerLoad {
  float mean_load = 1;
  float crowd_listener_count = 0;
};
using ListenerLoads = std::map<NodeId, ListenerLoad>;

// Derives the usable capacity from membership and reports. Dead, draining and isolated mixers have
// none, and one that measures less than the load model predicts has that much less.
class CapacityTracker {
 public:
  LiveCluster UpdateCluster(const LocaleMap& map, const PlacementInput& input);
  // These convert the measured capacities of the next UpdateCluster into the model's unit.
  void SetListenerLoads(ListenerLoads loads) { listener_loads_ = std::move(loads); }

 private:
  using Reports = std::map<NodeId, const MixerReport*>;
  // The medians of the busy mixers without a crowd, in the model's unit.
  struct TypicalMixer {
    float listener_load = 1;
    float thread_capacity = kUnlimitedCount;
  };

  ListenerLoad GetListenerLoad(NodeId id) const;
  void UpdateMeasurements(const Reports& reports);
  TypicalMixer FindTypicalMixer(const Reports& reports) const;
  void AddMixer(const Member& member, const MixerReport& report, const TypicalMixer& typical,
                LiveSite& site) const;

  ListenerLoads listener_loads_;
  PunctualityTracker punctuality_;
  std::map<NodeId, MeasuredCapacity> measurements_;  // Of the live mixers.
};

}  // namespace localemix
