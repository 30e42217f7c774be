#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "checker/judge.h"

namespace localemix {
namespace {

constexpr size_t kPrintedExampleCount = 3;

struct Promise {
  const char* statement;
  std::vector<const char*> violation_keys;
  std::vector<const char*> figure_keys;
};

std::vector<Promise> ListPromises() {
  return {
      {"Acknowledged map changes survive, and no server acts on an old epoch",
       {"lost_change", "epoch_regression"},
       {"acknowledged_change_count", "epoch_event_count"}},
      {"At most one server emits a listener's mix, with gaps of at most 2 s",
       {"duplicate_emitter", "gap_over_2s"},
       {"listener_count", "handover_count", "failover_count", "failover_gap_p99_ms",
        "failover_gap_max_ms"}},
      {"A mix holds every speaker in range and no other, or a notice says why not",
       {"out_of_range", "unexplained_omission", "wrong_samples", "unjustified_notice"},
       {"checked_listener_count", "delivered_percent", "refused_percent", "refused_join_percent",
        "notice_covered_percent", "join_p99_ms", "teleport_p99_ms"}},
      {"No speech is lost without a cause outside the system",
       {"pair_gap", "excess_loss"},
       {"unexcused_loss_percent", "glitches_per_minute"}},
      {"A client learns of no player whose voice it was not sent", {"disclosed_speaker"}, {}},
      {"Frames are played in order, and at most once", {"out_of_order"}, {"required_frame_count"}},
      {"A channel's voices reach its members and nobody else, or a notice says why not",
       {"channel_leak", "channel_omission"},
       {"channel_delivered_percent", "channel_pair_miss_percent"}},
      {"Pairs hear each other within 150 ms at p99, or are reported",
       {"unreported_pair"},
       {"feasible_percent", "pair_miss_percent", "pair_miss_limit_percent", "mouth_to_ear_p99_ms",
        "overhead_p99_ms", "marginal_overhead_p99_ms", "excess_p99_ms", "reported_pair_count"}},
  };
}

struct Goal {
  double bound = 0;
  bool is_minimum = false;
};

// A missed goal is no violation. Some apply only without faults, or to runs of at least 60 s.
std::map<std::string_view, Goal> ListGoals(const RunReport& report) {
  const RunReport& limit = report.at("pair_miss_limit_percent");
  const double limit_percent = limit.is_null() ? 0 : limit.get<double>();
  std::map<std::string_view, Goal> goals = {
      {"pair_miss_percent", {std::max(1.0, limit_percent + 0.3)}},
      {"overhead_p99_ms", {70}},
      {"marginal_overhead_p99_ms", {40}},
      {"excess_p99_ms", {45}},
      {"delivered_percent", {.bound = 99.9, .is_minimum = true}},
      {"failover_gap_p99_ms", {600}},
      {"failover_gap_max_ms", {1000}},
      {"join_p99_ms", {1500}},
      {"teleport_p99_ms", {500}}};
  if (limit_percent < 0.7) goals["mouth_to_ear_p99_ms"] = {150};
  if (report.at("fault_count") == 0)
    goals["glitches_per_minute"] = {report.at("label") == "simulated" ? 0.3 : 1};
  return goals;
}

std::string FormatGoal(const RunReport& report, const char* key) {
  const std::map<std::string_view, Goal> goals = ListGoals(report);
  if (!goals.contains(key) || report.at(key).is_null()) return "";
  const auto [bound, is_minimum] = goals.at(key);
  const bool is_met = is_minimum ? report.at(key) >= bound : report.at(key) <= bound;
  return fmt::format("  goal {} {:.4g}{}", is_minimum ? ">=" : "<=", bound,
                     is_met ? "" : ", missed");
}

std::string FormatFigure(std::string_view key, const RunReport& value, std::string_view goal = "") {
  std::string text = value.is_null() ? "no samples" : value.dump();
  if (value.is_number_float())
    text = fmt::format("{:.{}f}", value.get<double>(), key.ends_with("_ms") ? 1 : 3);
  return fmt::format("        {:<28}{:>12}{}\n", key, text, goal);
}

std::string FormatPromise(const Promise& promise, const RunReport& report) {
  std::string rows;
  bool is_kept = true;
  for (const char* key : promise.violation_keys) {
    const RunReport& count = report.at("violations").at(key);
    if (count != 0) is_kept = false;
    rows += FormatFigure(key, count);
  }
  for (const char* key : promise.figure_keys)
    rows += FormatFigure(key, report.at(key), FormatGoal(report, key));
  return fmt::format("  {}  {}\n{}", is_kept ? "PASS" : "FAIL", promise.statement, rows);
}

std::string FormatViolation(const RunReport& details) {
  auto examples = details.at("examples").get<std::vector<std::string>>();
  examples.resize(std::min(examples.size(), kPrintedExampleCount));
  return fmt::format("{} ({}): {}\n  {}\n", details.at("violation").get<std::string>(),
                     details.at("clause").get<std::string>(), details.at("count").get<uint64_t>(),
                     fmt::join(examples, "\n  "));
}

}  // namespace

std::string FormatSummary(const RunReport& report) {
  std::string summary = fmt::format("Promises ({}):\n", report.at("label").get<std::string>());
  for (const Promise& promise : ListPromises()) summary += FormatPromise(promise, report);
  for (const RunReport& details : report.at("violation_details"))
    summary += FormatViolation(details);
  for (const RunReport& reason : report.at("invalid_reasons")) {
    summary += fmt::format("INVALID RUN: {}\n", reason.get<std::string>());
  }
  return summary;
}

}  // namespace localemix
