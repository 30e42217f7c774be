#pragma once

#include "cli/command.h"

namespace localemix {

void AddControllerCommand(CLI::App& app);

}  // namespace localemix
