#include "loadtest/host_report.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

namespace localemix {
namespace {

double RoundFigure(double value) { return std::round(1000 * value) / 1000; }

RunReport DescribePhase(const HostPhase& phase) {
  const double seconds = ToSeconds(std::max(phase.end - phase.start, 1us));
  RunReport cores;
  for (size_t index = 0; index < kCpuTimeNames.size(); ++index)
    cores[kCpuTimeNames[index]] = RoundFigure(ToSeconds(phase.cpu_times[index]) / seconds);
  return {{"name", phase.name},
          {"start_s", RoundFigure(ToSeconds(phase.start))},
          {"end_s", RoundFigure(ToSeconds(phase.end))},
          {"cores", cores},
          {"dropped_datagrams", phase.dropped_datagrams},
          {"emulator_drops", phase.emulator_drops},
          {"lateness_p99_ms", ToMilliseconds(phase.lateness_p99)},
          {"transit_p99_ms", ToMilliseconds(phase.transit_p99)},
          {"bundles_per_second", std::round(static_cast<double>(phase.sent_bundles) / seconds)}};
}

// From the first join until the listeners stay within 10% of their number at time 0.
Duration FindSettleDuration(const HostSummary& host) {
  const auto end = std::ranges::upper_bound(host.listeners, 0us, {}, &ListenerSample::time);
  if (end == host.listeners.begin()) return {};
  auto first = std::prev(end);
  const double settled_count = first->count;
  while (first != host.listeners.begin() &&
         std::abs(std::prev(first)->count - settled_count) <= settled_count / 10)
    --first;
  return first->time - host.phases.front().start;
}

// The median, the 90th percentile and the highest value, which has its host's index.
template <typename Getter>
std::string FormatSpread(std::span<const RunReport* const> hosts, const Getter& get_value) {
  std::vector<std::pair<double, size_t>> values;
  for (const RunReport* host : hosts) values.emplace_back(get_value(*host), host->at("index"));
  std::ranges::sort(values);
  if (values.size() == 1) return fmt::format("{:.5g}", values.front().first);
  const auto get_percentile = [&](size_t percent) {
    return values[(values.size() * percent + 99) / 100 - 1].first;
  };
  return fmt::format("{:.5g}; {:.5g}; {:.5g} (host {})", get_percentile(50), get_percentile(90),
                     values.back().first, values.back().second);
}

std::string FormatTable(std::string_view title, std::span<const RunReport* const> hosts) {
  if (hosts.empty()) return "";
  const RunReport& phases = hosts.front()->at("phases");
  std::string table;
  const auto add_row = [&](std::string_view name, const auto& format_cell) {
    table += fmt::format("| {:<30} |", name);
    for (size_t index = 0; index < phases.size(); ++index)
      table += fmt::format(" {:>14} |", format_cell(index));
    table += '\n';
  };
  const auto add_sum = [&](std::string_view name, const std::string& path) {
    add_row(name, [&](size_t index) {
      double sum = 0;
      for (const RunReport* host : hosts)
        sum += host->at("phases").at(index).value(RunReport::json_pointer(path), 0.0);
      return fmt::format("{}", RoundFigure(sum));
    });
  };
  const auto add_spread = [&](std::string_view name, const auto& get_value) {
    add_row(name, [&](size_t index) {
      return FormatSpread(hosts, [&](const RunReport& host) -> double {
        return get_value(host.at("phases").at(index));
      });
    });
  };

  add_row(title, [&](size_t index) { return phases[index].at("name").get<std::string>(); });
  add_row("---", [](size_t) { return "---"; });
  for (const std::string_view name : kCpuTimeNames)
    add_sum(fmt::format("{} (cores)", name), fmt::format("/cores/{}", name));
  add_sum("dropped_datagrams", "/dropped_datagrams");
  add_sum("emulator_drops", "/emulator_drops");
  if (hosts.size() > 1) {
    add_spread("busy cores of a host", [](const RunReport& phase) {
      double sum = 0;
      for (size_t index = 0; index <= ToInteger(CpuTimeKind::kOther); ++index)
        sum += phase.at("cores").at(kCpuTimeNames[index]).get<double>();
      return sum;
    });
    add_spread("steal of a host", [](const RunReport& phase) { return phase["cores"]["steal"]; });
    for (const char* key : {"transit_p99_ms", "bundles_per_second"})
      add_spread(key, [&](const RunReport& phase) { return phase.at(key); });
  }
  add_spread("lateness_p99_ms", [](const RunReport& phase) { return phase["lateness_p99_ms"]; });
  for (const char* key :
       {"stall_max_ms", "clock_error_ms", "downlink_lateness_p99_ms", "listeners_settled_s"}) {
    if (hosts.size() == 1 || !hosts.front()->contains(key)) continue;
    table += fmt::format("\n{}: {}", key, FormatSpread(hosts, [&](const RunReport& host) -> double {
                           return host.at(key);
                         }));
  }
  return table + (hosts.size() == 1 ? "\n" : "\n\n");
}

}  // namespace

RunReport DescribeHosts(std::span<const HostSummary> hosts) {
  RunReport report = RunReport::array();
  for (const HostSummary& host : hosts) {
    RunReport entry = {{"index", report.size()},
                       {"core_count", host.core_count},
                       {"mixer_ids", host.mixer_ids},
                       {"relay_threads", host.relay_thread_count},
                       {"bot_threads", host.bot_thread_count},
                       {"stall_max_ms", ToMilliseconds(host.max_stall)}};
    entry["clock_error_ms"] = ToMilliseconds(host.clock_error);
    entry["downlink_lateness_p99_ms"] = ToMilliseconds(host.downlink_lateness_p99);
    if (!host.mixer_ids.empty()) {
      entry["listeners_settled_s"] = RoundFigure(ToSeconds(FindSettleDuration(host)));
      const ListenerSample* previous = nullptr;
      for (const ListenerSample& sample : host.listeners) {
        const std::string key = fmt::format("{:g}", ToSeconds(sample.time));
        entry["listeners_by_second"][key] = sample.count;
        if (previous != nullptr && sample.time > previous->time) {
          entry["mixer_cores_by_second"][key] =
              RoundFigure(ToSeconds(sample.mixer_time - previous->mixer_time) /
                          ToSeconds(sample.time - previous->time));
        }
        previous = &sample;
      }
    }
    for (const HostPhase& phase : host.phases) entry["phases"].push_back(DescribePhase(phase));
    report.push_back(std::move(entry));
  }
  return report;
}

std::string FormatHostTables(const RunReport& hosts) {
  std::vector<const RunReport*> mixer_hosts;
  std::vector<const RunReport*> other_hosts;
  for (const RunReport& host : hosts)
    (host.at("mixer_ids").empty() ? other_hosts : mixer_hosts).push_back(&host);
  return std::string(hosts.size() > 1 ? "Three values are the hosts' p50, p90 and maximum.\n\n"
                                      : "") +
         FormatTable(fmt::format("Hosts with mixers: {}", mixer_hosts.size()), mixer_hosts) +
         FormatTable(fmt::format("Other hosts: {}", other_hosts.size()), other_hosts);
}

}  // namespace localemix
