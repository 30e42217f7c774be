#pragma once

#include "cli/command.h"

namespace localemix {

void AddEtcdCommand(CLI::App& app);

}  // namespace localemix
