#include "cli/command.h"

#include <algorithm>
#include <stdexcept>

#include "base/text.h"

namespace localemix {

void SetAction(CLI::App& command, std::function<Result<>()> action) {
  command.callback([action = std::move(action)] {
    // A CLI11 callback can only fail by throwing. main() prints the message.
    if (const Result<> result = action(); !result) throw std::runtime_error(result.error());
  });
}

Result<> FlushStandardOutput() {
  if (std::fflush(stdout) == 0 && std::ferror(stdout) == 0) return {};
  return MakeError("cannot write to standard output");
}

void AddStateDirectoryOption(CLI::App& command, std::filesystem::path& directory) {
  directory = ".localemix";
  command
      .add_option("--state-directory", directory,
                  "Directory with the cluster's configuration, secrets, data and logs")
      ->envname("LOCALEMIX_STATE_DIRECTORY")
      ->type_name("DIRECTORY")
      ->default_str(directory.string());
}

void AddJsonFlag(CLI::App& command, bool& is_json) {
  command.add_flag("--json", is_json, "Print JSON instead of text");
}

CLI::Validator MakeDecimalValidator() {
  const auto normalize_text = [](std::string& text) -> std::string {
    const std::optional<uint64_t> value = ParseInteger<uint64_t>(TrimText(text));
    if (!value) return QuoteText(text) + " is not a 64-bit unsigned integer";
    text = std::to_string(*value);
    return "";
  };
  return {normalize_text, ""};
}

void AddConfigOption(CLI::App& command, ConfigOptions& options) {
  command.add_option("-c,--config", options.file, "TOML configuration; flags override its keys")
      ->type_name("FILE")
      ->required();
}

void AddOverrideOption(CLI::App& command, ConfigOptions& options, const std::string& key,
                       const std::string& description) {
  std::string flag = "--" + key;
  std::replace(flag.begin(), flag.end(), '_', '-');
  command.add_option_function<std::string>(
      flag, [&options, key](const std::string& value) { options.overrides[key] = value; },
      description);
}

void AddServerOptions(CLI::App& command, ConfigOptions& options) {
  AddConfigOption(command, options);
  AddOverrideOption(command, options, "node_id", "This member's ID in the locale map");
  AddOverrideOption(command, options, "listen", "UDP address to bind, as HOST:PORT");
  AddOverrideOption(command, options, "http_listen", "HTTP address to bind, as HOST:PORT");
  AddOverrideOption(command, options, "secrets_directory", "Directory with the cluster's keys");
}

void AddEngineOptions(CLI::App& command, ConfigOptions& options) {
  AddOverrideOption(command, options, "codec", "opus, or tagged for checkable synthetic frames");
  AddOverrideOption(command, options, "complexity", "Complexity of the Opus encoder, 0 to 10");
  AddOverrideOption(command, options, "bitrate", "Bit rate of each mix, in bit/s");
  AddOverrideOption(command, options, "sample_rate", "Mixing rate in Hz: 24000 or 48000");
}

}  // namespace localemix
