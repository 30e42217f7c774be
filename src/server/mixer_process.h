#pragma once

#include "server/config/settings.h"

namespace localemix {

// Runs a mixer. SIGHUP reloads its keys. SIGTERM or SIGINT drains it, and it returns when its last
// client has left, after 30 s, or at a second such signal.
Result<> RunMixer(const MixerSettings& settings);

}  // namespace localemix
