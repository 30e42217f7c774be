#include <fmt/format.h>

#include <fstream>
#include <iostream>
#include <nlohmann/json.hpp>

#include "loadtest/child_runs.h"
#include "loadtest/host_rating.h"
#include "loadtest/host_report.h"
#include "loadtest/load_test.h"
#include "loadtest/run_config.h"
#include "net/file_descriptor.h"

namespace localemix {
namespace {

ExitStatus PrintError(const std::string& message) {
  fmt::print(stderr, "localemix-loadtest: {}\n", message);
  return ExitStatus::kError;
}

Result<RunReport> ProbeHosts(const LoadTestOptions& options) {
  return MakeHostConfig(options, nullptr).and_then(RateHosts).map([&](const auto& ratings) {
    return ratings.empty() ? RunReport() : RankHosts(ratings, options.hosts);
  });
}

ExitStatus RunAndReport(const LoadTestOptions& options) {
  // The file is opened first, so that a bad path does not cost a run.
  std::ofstream report_file;
  if (!options.report_file.empty()) report_file.open(options.report_file);
  std::ostream& output = options.report_file.empty() ? std::cout : report_file;
  const auto print_output_error = [&] {
    return PrintError(MakeSystemError("--report " + options.report_file.string()).value());
  };
  if (!output) return print_output_error();

  const Result<RunReport> report =
      options.probes_hosts
          ? ProbeHosts(options)
          : RunLoadTest(options, [](const std::string& line) { fmt::print(stderr, "{}\n", line); });
  if (!report) return PrintError(report.error());
  if (report->is_null()) return ExitStatus::kPassed;
  if (!(output << report->dump(2) << std::endl)) return print_output_error();
  if (options.probes_hosts) return ExitStatus::kPassed;
  fmt::print(stderr, "\n{}{}", FormatHostTables(report->at("hosts")), FormatSummary(*report));
  return GetExitStatus(*report);
}

// TLB misses take a third of a large simulation's time. glibc reads the setting that puts its heap
// on huge pages only when a program starts.
void RestartWithHugePages(char** arguments) {
  constexpr char kVariable[] = "GLIBC_TUNABLES";
  if (std::getenv(kVariable) != nullptr) return;
  setenv(kVariable, "glibc.malloc.hugetlb=1:glibc.malloc.top_pad=67108864", 0);
  execv(std::filesystem::read_symlink("/proc/self/exe").c_str(), arguments);
}

Result<int> RunCommand(LoadTestOptions options) {
  if (options.seed_count) return RunSeedSweep(options);
  for (const std::filesystem::path& directory :
       {options.report_file.parent_path(), options.wav_file.parent_path(), options.record_directory,
        options.state_directory}) {
    std::error_code error;
    if (!directory.empty()) std::filesystem::create_directories(directory, error);
    if (error)
      return MakeError(fmt::format("cannot create {}: {}", directory.string(), error.message()));
  }
  const bool writes_state = !options.is_simulated || !options.record_directory.empty();
  if (!writes_state || !options.state_directory.empty()) return ToInteger(RunAndReport(options));
  return RunInTemporaryDirectory([&](const std::filesystem::path& directory) {
    options.state_directory = directory;
    return RunAndReport(options);
  });
}

}  // namespace
}  // namespace localemix

int main(int argc, char** argv) {
  const auto options = localemix::ParseLoadTestOptions(argc, argv);
  if (!options) return ToInteger(options.error());
  if (options->is_simulated && !options->seed_count) localemix::RestartWithHugePages(argv);
  const localemix::Result<int> status = localemix::RunCommand(*options);
  return status ? *status : ToInteger(localemix::PrintError(status.error()));
}
