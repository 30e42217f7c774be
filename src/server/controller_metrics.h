#pragma once

#include <string>

#include "controller/controller.h"
#include "controller/delay_report.h"
#include "server/etcd/etcd_monitor.h"

namespace localemix {

ServerReadiness GetControllerReadiness(const ControllerStatus& status, const LocaleMap& map);

// Returns a page in Prometheus's text format. Only the leader has `delays`.
std::string FormatControllerMetrics(const ControllerStatus& status, const LocaleMap& map,
                                    const EtcdHealth& etcd_health,
                                    const std::optional<DelayReport>& delays);

}  // namespace localemix
