#pragma once

#include "cli/command.h"

namespace localemix {

void AddTalkCommand(CLI::App& app);

}  // namespace localemix
