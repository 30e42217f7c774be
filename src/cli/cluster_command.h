#pragma once

#include "cli/command.h"

namespace localemix {

void AddClusterCommand(CLI::App& app);

// The subcommands of `cluster`.
void AddClusterUpCommand(CLI::App& cluster);
void AddClusterStatusCommand(CLI::App& cluster);
void AddClusterProcessCommands(CLI::App& cluster);
void AddClusterResizeCommands(CLI::App& cluster);

struct StatusOptions {
  std::filesystem::path directory;
  bool is_json = false;
};

void AddStatusOptions(CLI::App& command, StatusOptions& options);
// Returns why `cluster status` fails, or an empty string.
Result<std::string> PrintClusterStatus(const StatusOptions& options);

}  // namespace localemix
