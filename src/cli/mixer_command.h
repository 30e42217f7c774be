#pragma once

#include "cli/command.h"

namespace localemix {

void AddMixerCommand(CLI::App& app);

}  // namespace localemix
