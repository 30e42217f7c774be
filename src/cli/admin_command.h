#pragma once

#include "cli/command.h"

namespace localemix {

// Adds `localemix admin`, with a subcommand for each operation of the admin API.
void AddAdminCommand(CLI::App& app);
void AddExplainCommand(CLI::App& app);

}  // namespace localemix
