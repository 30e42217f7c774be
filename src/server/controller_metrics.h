#pragma once

#include <string>

#include "controller/controller.h"

namespace localemix {

// Returns a page in Prometheus's text format.
std::string FormatControllerMetrics(const ControllerStatus& status, const LocaleMap& map);

}  // namespace localemix
