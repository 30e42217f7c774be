#pragma once

#include <prometheus/metric_family.h>

#include <initializer_list>
#include <string>
#include <string_view>
#include <utility>

#include "peer/peer_network.h"
#include "server/process/readiness.h"

namespace localemix {

// Builds a page in Prometheus's text format. It prefixes each name with "localemix_", and escapes
// label values. Add the samples of one metric consecutively.
class MetricsWriter {
 public:
  using Labels = std::initializer_list<std::pair<std::string_view, std::string_view>>;

  // `name` ends in "_total".
  void AddCounter(std::string_view name, std::string_view help, double value, Labels labels = {});
  void AddGauge(std::string_view name, std::string_view help, double value, Labels labels = {});

  // `counts` holds the observations in each bucket: up to each of `bounds`, and then beyond them.
  void AddHistogram(std::string_view name, std::string_view help, std::span<const Duration> bounds,
                    std::span<const uint64_t> counts, Duration sum);

  // One counter with the label "cause".
  void AddPacketErrors(std::string_view name, std::string_view help,
                       const PacketErrorCounts& counts);
  void AddReadiness(ServerReadiness readiness);
  void AddPeerCounters(const PeerCounters& counters);
  // The version, CPU time and peak memory of this process.
  void AddProcessMetrics();

  std::string GetText() const;

 private:
  prometheus::ClientMetric& AddSample(prometheus::MetricType type, std::string_view name,
                                      std::string_view help, Labels labels);

  std::vector<prometheus::MetricFamily> families_;
};

}  // namespace localemix
