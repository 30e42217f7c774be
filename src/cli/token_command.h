#pragma once

#include "cli/command.h"

namespace localemix {

void AddTokenCommand(CLI::App& app);

}  // namespace localemix
