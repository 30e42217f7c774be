#pragma once

#include "controller/controller.h"
#include "controller/epoch_survey.h"

namespace localemix {

// Commits the map again if the store has lost its last epochs, as it can with a majority of its
// disks. The servers still hold those epochs in memory. See journal/map-restore.md.
class StoreRepairer {
 public:
  StoreRepairer(const ControllerConfig& config, PeerNetwork& network, const LocaleMap& map,
                MapLog& log, const EpochSurvey& survey)
      : config_(config), network_(network), map_(map), log_(log), survey_(survey) {}

  void Poll(TimePoint now);

 private:
  void FetchMap(TimePoint now, NodeId holder);

  const ControllerConfig& config_;
  PeerNetwork& network_;
  const LocaleMap& map_;
  MapLog& log_;
  const EpochSurvey& survey_;
  NodeId fetch_source_ = kNoNode;
  TimePoint fetch_time_ = kDistantPast;
};

}  // namespace localemix
