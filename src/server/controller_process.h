#pragma once

#include "server/config/settings.h"

namespace localemix {

// Runs a controller until SIGTERM or SIGINT. SIGHUP reloads its keys. Call it before any thread
// starts.
Result<> RunController(const ControllerSettings& settings);

}  // namespace localemix
