#pragma once

// What the subcommands share. Each has a file <name>_command.cc with a function
// `void Add<Name>Command(CLI::App& app)`, which main.cc calls.

#include <CLI/CLI.hpp>
#include <filesystem>
#include <functional>
#include <map>
#include <string>

#include "base/result.h"

namespace localemix {

// Runs `action` if `command` is selected. An error is printed, and makes the exit status 1.
void SetAction(CLI::App& command, std::function<Result<>()> action);

// Also fails if an earlier write has failed. std::cout writes through `stdout`.
Result<> FlushStandardOutput();

// Adds --state-directory, the local cluster's directory (see LoadCluster), and sets its default.
void AddStateDirectoryOption(CLI::App& command, std::filesystem::path& directory);

// Adds --json.
void AddJsonFlag(CLI::App& command, bool& is_json);

// A transform for unsigned options. By itself, CLI11 wraps a negative number, saturates a large
// one, and reads a leading zero as octal.
CLI::Validator MakeDecimalValidator();

struct ConfigOptions {
  std::filesystem::path file;
  std::map<std::string, std::string> overrides;
};

// Adds --config.
void AddConfigOption(CLI::App& command, ConfigOptions& options);
// Adds a flag that overrides the top-level `key` of the file: --node-id for node_id.
void AddOverrideOption(CLI::App& command, ConfigOptions& options, const std::string& key,
                       const std::string& description);
// Adds --config and a flag for each field of ServerSettings.
void AddServerOptions(CLI::App& command, ConfigOptions& options);
// Adds a flag for each field of MixEngineConfig.
void AddEngineOptions(CLI::App& command, ConfigOptions& options);

}  // namespace localemix
