#pragma once

#include "controller/controller.h"
#include "controller/map_log.h"

namespace localemix {

// Commits the map again if the store has lost its last epochs, as it can with a majority of its
// disks. The servers still hold those epochs in memory. See journal/map-restore.md.
class StoreRepairer {
 public:
  StoreRepairer(const ControllerConfig& config, PeerNetwork& network, const LocaleMap& map,
                MapLog& log)
      : config_(config), network_(network), map_(map), log_(log) {}

  void Poll(TimePoint now);

 private:
  void FetchFromNextMixer(TimePoint now);
  bool ReachesEveryServer() const;

  const ControllerConfig& config_;
  PeerNetwork& network_;
  const LocaleMap& map_;
  MapLog& log_;
  TimePoint next_fetch_time_ = kDistantPast;
  size_t fetch_count_ = 0;
};

}  // namespace localemix
