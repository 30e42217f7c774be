#include "loadtest/child_runs.h"

#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "loadtest/load_test.h"
#include "net/file_descriptor.h"
#include "net/thread_pool.h"
#include "server/process/files.h"

namespace localemix {
namespace {

constexpr size_t kSeedsPerProgressLine = 500;

// The kernel kills the child if this process ends first.
Result<pid_t> ForkChild(const std::function<ExitStatus()>& run) {
  std::fflush(nullptr);
  const pid_t child = fork();
  if (child < 0) return MakeSystemError("fork");
  if (child > 0) return child;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  std::exit(ToInteger(run()));
}

// Kills `child` on any of `signals` but SIGCHLD. Returns its wait status.
int SuperviseChild(pid_t child, const sigset_t& signals) {
  int status = 0;
  while (waitpid(child, &status, WNOHANG) == 0) {
    const int signal_number = sigwaitinfo(&signals, nullptr);
    if (signal_number > 0 && signal_number != SIGCHLD) kill(child, SIGTERM);
  }
  return status;
}

// The counts, then an indented line for each example.
std::string FormatViolations(const RunReport& report) {
  std::string text = FormatViolationCounts(report);
  for (const RunReport& detail : report.at("violation_details")) {
    for (const RunReport& example : detail.at("examples")) {
      text += fmt::format("\n  {}: {}", detail.at("violation").get<std::string>(),
                          example.get<std::string>());
    }
  }
  return text;
}

ExitStatus RunSeed(LoadTestOptions options, uint64_t seed) {
  options.scenario.seed = seed;
  options.load_thread_count = 1;
  const Result<RunReport> report = RunLoadTest(options);
  if (report && HasPassed(*report)) return ExitStatus::kPassed;
  fmt::print("seed {}: {}\n", seed, report ? FormatViolations(*report) : report.error());
  return ExitStatus::kViolation;
}

}  // namespace

Result<int> RunInTemporaryDirectory(
    const std::function<ExitStatus(const std::filesystem::path&)>& run) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : {SIGCHLD, SIGHUP, SIGINT, SIGQUIT, SIGTERM}) sigaddset(&signals, number);
  sigprocmask(SIG_BLOCK, &signals, nullptr);
  prctl(PR_SET_CHILD_SUBREAPER, 1UL);

  std::error_code error;
  std::string directory = std::filesystem::temp_directory_path(error) / "localemix-loadtest-XXXXXX";
  if (error || mkdtemp(directory.data()) == nullptr)
    return MakeSystemError("create a temporary directory");
  const Result<int> status = ForkChild([&] {
                               sigprocmask(SIG_UNBLOCK, &signals, nullptr);
                               return run(directory);
                             }).map([&](pid_t child) { return SuperviseChild(child, signals); });

  while (wait(nullptr) > 0) continue;  // The kernel has killed the child's servers.
  LOCALEMIX_RETURN_IF_ERROR(RemoveRecursively(directory));
  return status.map([](int value) {
    if (WIFEXITED(value)) return WEXITSTATUS(value);
    fmt::print(stderr, "localemix-loadtest: {}\n", strsignal(WTERMSIG(value)));
    return 128 + WTERMSIG(value);
  });
}

Result<int> RunSeedSweep(const LoadTestOptions& options) {
  const size_t seed_count = *options.seed_count;
  const size_t child_limit = options.load_thread_count.value_or(GetCoreCount());
  std::map<pid_t, uint64_t> seeds_by_child;
  size_t started_count = 0;
  size_t failure_count = 0;
  for (size_t finished_count = 1; finished_count <= seed_count; ++finished_count) {
    while (started_count < seed_count && seeds_by_child.size() < child_limit) {
      const uint64_t seed = options.scenario.seed + started_count++;
      const Result<pid_t> child = ForkChild([&] { return RunSeed(options, seed); });
      if (!child) return MakeError(child.error());
      seeds_by_child[*child] = seed;
    }
    int status = 0;
    const uint64_t seed = seeds_by_child.extract(wait(&status)).mapped();
    if (WIFSIGNALED(status)) fmt::print("seed {}: {}\n", seed, strsignal(WTERMSIG(status)));
    if (status != 0) ++failure_count;
    if (finished_count % kSeedsPerProgressLine == 0 || finished_count == seed_count) {
      fmt::print(stderr, "{} of {} seeds finished, {} failed\n", finished_count, seed_count,
                 failure_count);
    }
  }
  return ToInteger(failure_count == 0 ? ExitStatus::kPassed : ExitStatus::kViolation);
}

}  // namespace localemix
