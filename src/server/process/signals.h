#pragma once

#include "base/time.h"

namespace localemix {

enum class ControlSignal {
  kNone,
  kTerminate,  // SIGTERM or SIGINT.
  kReload,     // SIGHUP.
};

// Reserves the control signals for WaitForControlSignal. Call before any thread starts.
void BlockControlSignals();
// Returns kNone if no signal arrives within `timeout`.
ControlSignal WaitForControlSignal(Duration timeout);

}  // namespace localemix
