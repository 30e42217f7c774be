#pragma once

#include "checker/judge.h"
#include "loadtest/host_layout.h"

namespace localemix {

// What a host can do, measured without the product.
struct HostRating {
  float cost_scale = 0;        // See MeasureCostScale.
  float datagram_cost_us = 0;  // To send and receive one on the loopback device.
  // The rest applies while every core is busy.
  float steal_percent = 0;
  Duration max_stall{};
  // To the best of three other hosts, so that one bad host does not lower the others' ratings.
  Duration round_trip_p50{};
  Duration round_trip_p99{};
  float loss_percent = 0;
  LOCALEMIX_FIELDS(cost_scale, datagram_cost_us, steal_percent, max_stall, round_trip_p50,
                   round_trip_p99, loss_percent)
};

// Measures all hosts of `config` at once. Returns their ratings by index on the first host, and
// none on the others.
Result<std::vector<HostRating>> RateHosts(const HostConfig& config);

// Lists the hosts from the best to the worst, each with the reasons for replacing it.
RunReport RankHosts(std::span<const HostRating> ratings, std::span<const std::string> names);

}  // namespace localemix
