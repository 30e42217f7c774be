// localemix-workload: writes and checks traces, and rates the built-in latency model.

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "workload/latency_model.h"
#include "workload/scenario.h"

namespace localemix {
namespace {

struct WorkloadOptions {
  ScenarioConfig scenario;
  uint32_t seconds = 60;
  std::filesystem::path latency_file;
  std::filesystem::path cities_file;
  std::filesystem::path trace_directory;
  std::filesystem::path output_directory;
};

Result<> GenerateTrace(WorkloadOptions options) {
  options.scenario.duration = std::chrono::seconds{options.seconds};
  return LoadGeography(options.latency_file, options.cities_file)
      .and_then([&](const Geography& geography) {
        return GenerateScenario(options.scenario, geography.cities, geography.matrix);
      })
      .and_then([&](const Trace& trace) { return WriteTrace(trace, options.output_directory); });
}

Result<> CheckTrace(const WorkloadOptions& options) {
  return ReadTrace(options.trace_directory).and_then([&](const Trace& trace) {
    fmt::print("{} players, {} faults, {:g} s\n", trace.players.size(), trace.faults.size(),
               ToSeconds(trace.duration));
    return options.output_directory.empty() ? Result<>{}
                                            : WriteTrace(trace, options.output_directory);
  });
}

void PrintPercentiles(std::string_view label, std::vector<double> values) {
  std::sort(values.begin(), values.end());
  fmt::print("{:<22}", label);
  for (const size_t percent : {10, 50, 90, 99}) {
    fmt::print("  p{} {:6.1f}", percent, values[(values.size() * percent - 1) / 100]);
  }
  fmt::print("\n");
}

Result<> PrintModelError(const LatencyMatrix& measured) {
  const LatencyMatrix model = BuildModelMatrix();
  const std::vector<std::string>& names = model.GetCityNames();
  std::vector<double> errors_ms;
  std::vector<double> errors_percent;
  std::vector<double> signed_errors_percent;
  for (size_t a = 0; a < names.size(); ++a) {
    for (size_t b = 0; b < a; ++b) {
      const auto measured_a = measured.FindCityIndex(names[a]);
      const auto measured_b = measured.FindCityIndex(names[b]);
      if (!measured_a || !measured_b) continue;
      const double expected = ToMilliseconds(measured.GetDelay(*measured_a, *measured_b));
      const double error = ToMilliseconds(model.GetDelay(a, b)) - expected;
      errors_ms.push_back(std::abs(error));
      errors_percent.push_back(100 * std::abs(error) / expected);
      signed_errors_percent.push_back(100 * error / expected);
    }
  }
  if (errors_ms.empty()) return MakeError("the latency file has under two of the model's cities");
  fmt::print("One-way delay of {} city pairs, model minus file\n", errors_ms.size());
  PrintPercentiles("absolute error (ms)", std::move(errors_ms));
  PrintPercentiles("absolute error (%)", std::move(errors_percent));
  PrintPercentiles("signed error (%)", std::move(signed_errors_percent));
  return {};
}

void AddGenerateOptions(CLI::App& command, WorkloadOptions& options) {
  command.add_option("--scenario", options.scenario.name)->check(CLI::IsMember(GetScenarioNames()));
  command.add_option("--players", options.scenario.player_count, "Concurrent players");
  command.add_option("--seconds", options.seconds, "Length of the trace");
  command.add_option("--seed", options.scenario.seed, "Equal seeds give equal traces");
  command.add_option("--latency", options.latency_file, "Round trips between cities");
  command.add_option("--cities", options.cities_file, "Default: cities.csv beside --latency");
  command.add_option("--output", options.output_directory, "Directory for the trace")->required();
}

int RunProgram(int argc, char** argv) {
  WorkloadOptions options;
  Result<> result;
  CLI::App app("Writes and checks traces for localemix-loadtest");
  app.require_subcommand(1)->option_defaults()->always_capture_default();

  CLI::App* generate = app.add_subcommand("generate", "Write a scenario as a trace");
  AddGenerateOptions(*generate, options);
  generate->callback([&] { result = GenerateTrace(options); });

  CLI::App* check = app.add_subcommand("check", "Validate a trace");
  check->add_option("directory", options.trace_directory, "The trace")->required();
  check->add_option("--output", options.output_directory, "Directory for a normalised copy");
  check->callback([&] { result = CheckTrace(options); });

  CLI::App* compare =
      app.add_subcommand("model-error", "Compare the built-in latency model with a file");
  compare->add_option("file", options.latency_file, "Round trips between cities")->required();
  compare->callback(
      [&] { result = ReadLatencyMatrix(options.latency_file).and_then(PrintModelError); });

  CLI11_PARSE(app, argc, argv);
  if (!result) fmt::print(stderr, "error: {}\n", result.error());
  return result ? 0 : 1;
}

}  // namespace
}  // namespace localemix

// NOLINTNEXTLINE(bugprone-exception-escape)
int main(int argc, char** argv) { return localemix::RunProgram(argc, argv); }
