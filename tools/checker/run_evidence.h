#pragma once

#include <map>
#include <string>
#include <vector>

#include "checker/evidence.h"
#include "checker/frame_arrivals.h"

namespace localemix {

// An absent cost was not measured, and is null in the report.
struct RunCosts {
  std::optional<double> mixer_cores;  // CPU time of all mixers per second, from time 0 to the end.
  std::optional<double> inter_site_mbit_s;
  std::optional<double> mixer_rss_max_mib;
  std::optional<double> solve_p99_ms;
  std::optional<double> single_owner_locale_percent;
};

// Everything that is known once a run has ended.
struct RunEvidence {
  std::vector<Bytes> shard_results;
  std::vector<FiredFault> faults;  // Ordered by time.
  std::vector<EpochEvent> epoch_events;
  std::vector<MapWrite> map_changes;                // In the order of writing.
  std::map<std::string, std::string> final_values;  // By MapWrite::key, from the final read.
  std::vector<MixerOverload> overloads;
  std::vector<HostEvidence> hosts;       // By host index. Empty in a simulation.
  std::vector<ServerDrop> server_drops;  // In any order.
  FrameArrivals frame_arrivals;
  GatewayRoutes gateway_routes;
  RunCosts costs;
  Duration clock_error{};  // The bound between load hosts.
  bool is_simulated = false;
  std::vector<std::string> invalid_reasons;  // Such as "the load generator fell 80 ms behind".
};

}  // namespace localemix
