#pragma once

#include <initializer_list>
#include <string>
#include <string_view>
#include <utility>

#include "peer/peer_network.h"

namespace localemix {

// Builds a page in Prometheus's text format. It prefixes each name with "localemix_", and escapes
// label values. Add the samples of one metric consecutively.
class MetricsWriter {
 public:
  using Labels = std::initializer_list<std::pair<std::string_view, std::string_view>>;

  // `name` ends in "_total".
  void AddCounter(std::string_view name, std::string_view help, double value, Labels labels = {});
  void AddGauge(std::string_view name, std::string_view help, double value, Labels labels = {});

  // One counter with the label "cause".
  void AddPacketErrors(std::string_view name, std::string_view help,
                       const PacketErrorCounts& counts);
  void AddPeerCounters(const PeerCounters& counters);
  // The CPU time and peak memory of this process.
  void AddProcessMetrics();

  const std::string& GetText() const { return text_; }

 private:
  void AddSample(std::string_view type, std::string_view name, std::string_view help, double value,
                 Labels labels);

  std::string text_;
  std::string previous_name_;
};

}  // namespace localemix
