#pragma once

#include "protocol/control_messages.h"
#include "protocol/lowest_delays.h"

namespace localemix {

// Keeps the report that a client's mixers have, and decides when it is worth replacing.
class ClientReporter {
 public:
  explicit ClientReporter(std::optional<SiteId> preferred_site)
      : report_{.preferred_site = preferred_site} {}

  // Returns whether the report has changed. A site that `measured_delays` lacks keeps its last
  // delay unless it is in `silent_sites`, so that placement can use it as soon as it recovers.
  bool UpdateReport(TimePoint now, const SiteDelays& measured_delays, SiteMask silent_sites,
                    Duration playout_buffer, uint32_t over_budget_count, bool has_congested_network,
                    Duration holder_jitter = 0us, Duration stall_depth = {});
  const ClientReport& GetReport() const { return report_; }

 private:
  TimePoint report_time_ = kDistantPast;
  ClientReport report_;
  LowestDelays lowest_delays_;
};

}  // namespace localemix
