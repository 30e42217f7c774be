#pragma once

#include "cli/command.h"

namespace localemix {

void AddPlaygroundCommand(CLI::App& app);

}  // namespace localemix
