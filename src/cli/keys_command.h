#pragma once

#include "cli/command.h"

namespace localemix {

void AddKeysCommand(CLI::App& app);

}  // namespace localemix
