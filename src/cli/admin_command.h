#pragma once

#include "cli/command.h"

namespace localemix {

// Adds `localemix admin`, with a subcommand for each operation of the admin API.
void AddAdminCommand(CLI::App& app);
// The subcommands of `admin` that sanction players.
void AddModerationCommands(CLI::App& admin);
void AddRecordingCommand(CLI::App& admin);
void AddExplainCommand(CLI::App& app);

}  // namespace localemix
