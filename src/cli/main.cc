#include <absl/debugging/failure_signal_handler.h>
#include <absl/debugging/symbolize.h>

#include <climits>
#include <csignal>
#include <cstdio>
#include <exception>
#include <iostream>
#include <locale>

#include "base/text.h"
#include "cli/admin_command.h"
#include "cli/cluster_command.h"
#include "cli/controller_command.h"
#include "cli/etcd_command.h"
#include "cli/keys_command.h"
#include "cli/mixer_command.h"
#include "cli/playground_command.h"
#include "cli/talk_command.h"
#include "cli/token_command.h"

namespace localemix {
namespace {

// CLI11 reports a misspelled subcommand as a missing one, and lists no alternatives.
std::string DescribeUsageError(const CLI::App* app, const CLI::Error& error) {
  const CLI::App* command = app;
  while (!command->get_subcommands().empty()) command = command->get_subcommands().front();
  if (command->get_require_subcommand_min() == 0) return CLI::FailureMessage::simple(app, error);
  const std::vector<std::string> arguments = app->remaining(/*recurse=*/true);
  const std::string cause =
      arguments.empty() ? error.what() : QuoteText(arguments.front()) + " is not a subcommand";
  return cause + "\n\n" + app->help();
}

// libstdc++ fills this cache without a lock when it compiles a std::regex, which the HTTP client
// and the HTTP server do on different threads.
void FillNarrowingCache() {
  const auto& facet = std::use_facet<std::ctype<char>>(std::locale());
  for (int code = CHAR_MIN; code <= CHAR_MAX; ++code) facet.narrow(static_cast<char>(code), '\0');
}

int RunProgram(int argument_count, char** arguments) {
  // A fatal signal writes the stack trace to standard error.
  absl::InitializeSymbolizer(arguments[0]);
  absl::InstallFailureSignalHandler({});
  std::signal(SIGTERM, SIG_DFL);  // Abseil counts it as a failure.
  FillNarrowingCache();
  CLI::App app("Proximity voice for open worlds: one positional mix for each listener.",
               "localemix");
  app.set_version_flag("--version", LOCALEMIX_VERSION);
  app.require_subcommand(1);
  app.failure_message(DescribeUsageError);
  AddClusterCommand(app);
  AddPlaygroundCommand(app);
  AddTokenCommand(app);
  AddTalkCommand(app);
  AddAdminCommand(app);
  AddExplainCommand(app);
  AddKeysCommand(app);
  AddMixerCommand(app);
  AddControllerCommand(app);
  AddEtcdCommand(app);
  CLI11_PARSE(app, argument_count, arguments);
  return 0;
}

}  // namespace
}  // namespace localemix

int main(int argc, char** argv) {
  try {
    const int status = localemix::RunProgram(argc, argv);
    const localemix::Result<> result = localemix::FlushStandardOutput();
    if (result) return status;
    std::cerr << "localemix: " << result.error() << '\n';
    return 1;
  } catch (const std::exception& error) {
    std::cerr << "localemix: " << error.what() << '\n';
    return 1;
  }
}
