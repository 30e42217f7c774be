#include <CLI/CLI.hpp>
#include <iostream>
#include <nlohmann/json.hpp>
#include <thread>

#include "checker/record_reader.h"
#include "workload/latency_model.h"

namespace localemix {
namespace {

constexpr int kBadInputStatus = 2;

int RunRecheck(int argument_count, char** arguments) {
  CLI::App app(
      "Repeats a load test's checks from its record. Prints the JSON report to standard "
      "output, and a summary to standard error. Exits with 1 on a violation.");
  std::string record_directory;
  std::string latency_path;
  app.add_option("record", record_directory, "The directory given to localemix-loadtest --record")
      ->required();
  app.add_option("--latency", latency_path, "The run's latency file (default: the built-in model)");
  CLI11_PARSE(app, argument_count, arguments);

  const Result<LatencyMatrix> matrix =
      latency_path.empty() ? BuildModelMatrix() : ReadLatencyMatrix(latency_path);
  const Result<RunReport> report = matrix.and_then([&](const LatencyMatrix& delays) {
    return RecheckRecord(record_directory, delays, std::thread::hardware_concurrency());
  });
  if (!report) {
    std::cerr << "localemix-recheck: " << report.error() << '\n';
    return kBadInputStatus;
  }
  std::cout << report->dump(2) << '\n';
  std::cerr << FormatSummary(*report);
  return HasPassed(*report) ? 0 : 1;
}

}  // namespace
}  // namespace localemix

// NOLINTNEXTLINE(bugprone-exception-escape): only a broken invariant throws.
int main(int argument_count, char** arguments) {
  return localemix::RunRecheck(argument_count, arguments);
}
