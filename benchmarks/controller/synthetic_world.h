#pragma once

#include <thread>

#include "benchmarks/controller/synthetic_mixer.h"
#include "server/cluster/cluster_layout.h"
#include "workload/geography.h"
#include "workload/trace.h"

namespace localemix {

// Plays a trace, without voice, through a SyntheticMixer for each mixer of a cluster. Every player
// moves to its owner as soon as the map names one.
class SyntheticWorld {
 public:
  SyntheticWorld(const ClusterLayout& layout, Trace trace, const LatencyMatrix& matrix);

 private:
  struct Player {
    ListenerReport report;
    NodeId mixer = kNoNode;
  };

  void StartMixers(const ClusterLayout& layout, const LatencyMatrix& matrix);
  void UpdatePlayers(Duration time);

  const Trace trace_;
  std::vector<Player> players_;
  std::vector<std::unique_ptr<SyntheticMixer>> mixers_;  // The index is the node ID minus 1.
  std::vector<std::jthread> threads_;
};

}  // namespace localemix
