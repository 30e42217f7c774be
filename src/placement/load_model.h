#pragma once

// The CPU time that listeners cost their mixers. Loads and capacities have one unit: the cost of
// an average listener of an open world.

#include "placement/neighbor_grid.h"
#include "placement/regions.h"

namespace localemix {

// The capacity of a mixer that has a core of the modeled speed for each of its threads.
uint32_t GetModeledCapacity(size_t thread_count);
// Less than that, so that the slower cores of ordinary hosts carry it in an open world.
uint32_t GetDefaultCapacity(size_t thread_count);

// The two limits of a mixer, in listeners.
struct CapacityLimits {
  uint32_t capacity = 0;  // Under ordinary load.
  // In one crowd: those who keep their protected voices if all cheer. At most `capacity`.
  uint32_t crowd_capacity = 0;
};
// `host_speed` is as in MixerConfig. A `configured_capacity` above the default states that the
// cores are faster, and raises the crowd capacity in proportion.
CapacityLimits ComputeCapacityLimits(uint32_t configured_capacity, size_t thread_count,
                                     double host_speed = 1);

// The load on one mixer, as a function of the number of its listeners in one region.
struct LoadCurve {
  float listener_load = 0;      // To serve, mix and encode one listener.
  float decode_load = 0;        // To receive and decode all voices of the region.
  float audible_share = 0;      // The share of those voices that one listener hears.
  float min_listener_load = 1;  // Positive.
  float receive_load = 0;       // To receive all voices of the region, without decoding them.
  // The control is limited to one core, and these two are shares of that, times the capacity.
  float control_listener_load = 0;
  float control_receive_load = 0;
  // Times the squared listener count. It fills a mixer at its crowd capacity.
  float crowd_load = 0;

  // Each listener hears an independent sample of the voices, and each voice is received and decoded
  // once. The mixer also receives voices a little beyond their range.
  float GetDecodeLoad(float listener_count) const;
  // A lower load is not worth a further mixer, which would repeat the decoding.
  float GetMinSplitLoad(float listener_count) const {
    constexpr float kRatio = 1.4F;
    return kRatio * GetDecodeLoad(listener_count);
  }
  // That of all cores, of the control or of the crowd, whichever is highest.
  float GetLoad(float listener_count) const;
  // The inverse of GetLoad. It is 0 for a negative `load`.
  float GetListenerCount(float load) const;
};

// What a plan leaves room for, beyond the usual CPU time. Each level is from 0 to 1.
struct Headroom {
  float cheer_level = 0;
  // A mixer refuses joins once it has as many listeners as its capacity, however quiet they are.
  // At level 1, no listener counts for less than an average one.
  float join_level = 0;
};

struct RegionLoad {
  struct Terms {
    float listener_load = 0;
    float attachment_load = 0;  // To receive and forward one copy of a player's voice.
    float decode_load = 0;
    float relay_load = 0;  // To relay all frames of the region that cross between sites.
    float receive_load = 0;
    float control_attachment_load = 0;
    float control_receive_load = 0;
    float crowd_load = 0;
  };

  Terms usual;
  Terms cheering;  // Equal to `usual` unless the region has a dense crowd.
  float audible_share = 0;

  float GetTerm(float Terms::*term, Headroom headroom) const;
  LoadCurve GetCurve(Headroom headroom, float attachments_per_listener) const;
};

// `neighbors` indexes the listeners of `regions`.
std::vector<RegionLoad> EstimateRegionLoads(const LiveCluster& cluster,
                                            std::span<const Region> regions,
                                            const NeighborGrid& neighbors, WorkerPool& workers);

}  // namespace localemix
