#include "workload/fault.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>

#include "base/text.h"
#include "workload/csv_reader.h"
#include "workload/csv_writer.h"

namespace localemix {
namespace {

enum FaultColumn { kTime, kAction, kTarget, kValue };

constexpr std::array<std::string_view, 18> kActionNames = {
    "kill",    "wipe",  "pause",           "isolate",       "delay",    "restart",
    "resume",  "heal",  "drop-sent",       "drop-received", "lose",     "duplicate",
    "reorder", "drain", "rolling-restart", "rotate-keys",   "throttle", "limit-packets"};
// Indexed by FaultTargetKind, for the kinds that take no argument.
constexpr std::array<std::string_view, 9> kTargetNames = {
    "all",          "city:busiest",   "city:leader",      "mixer:busiest",
    "mixer:random", "control:leader", "control:minority", "control:majority",
    "mixer:all"};
constexpr std::string_view kCityPrefix = "city:";
constexpr std::string_view kLinkPrefix = "link:";
constexpr std::string_view kNodePrefix = "node:";

bool TakesDelay(FaultAction action) {
  return action == FaultAction::kDelay || action == FaultAction::kReorder;
}
bool TakesPercent(FaultAction action) {
  return action == FaultAction::kLose || action == FaultAction::kDuplicate ||
         action == FaultAction::kThrottle || action == FaultAction::kLimitPackets;
}
bool IsClusterWide(FaultAction action) {
  return action == FaultAction::kRollingRestart || action == FaultAction::kRotateKeys;
}

std::string TrimName(std::string_view name) {
  std::string trimmed(name);
  absl::StripAsciiWhitespace(&trimmed);
  return trimmed;
}

FaultTarget ParseTarget(CsvReader& reader) {
  const std::string_view text = reader.GetText(kTarget);
  const std::string lowercase = absl::AsciiStrToLower(std::string(text));
  const auto* name = std::find(kTargetNames.begin(), kTargetNames.end(), lowercase);
  if (name != kTargetNames.end())
    return {static_cast<FaultTargetKind>(name - kTargetNames.begin())};

  if (lowercase.starts_with(kCityPrefix) && lowercase != kCityPrefix) {
    return {FaultTargetKind::kCity, TrimName(text.substr(kCityPrefix.size()))};
  }
  if (lowercase.starts_with(kLinkPrefix)) {
    const std::string_view cities = text.substr(kLinkPrefix.size());
    const size_t slash = cities.find('/');
    if (slash != std::string_view::npos && slash > 0 && slash + 1 < cities.size()) {
      return {FaultTargetKind::kLink, TrimName(cities.substr(0, slash)),
              TrimName(cities.substr(slash + 1))};
    }
  }
  if (lowercase.starts_with(kNodePrefix)) {
    if (const auto id = ParseInteger<uint32_t>(text.substr(kNodePrefix.size()))) {
      return {.kind = FaultTargetKind::kNode, .node_id = NodeId{*id}};
    }
  }
  reader.RejectField(kTarget,
                     fmt::format("expected city:NAME, node:ID, link:CITY_A/CITY_B or one of {}",
                                 fmt::join(kTargetNames, ", ")));
  return {};
}

Fault ParseFault(CsvReader& reader) {
  using enum FaultAction;
  Fault fault{.time = reader.ParseMilliseconds(kTime, kMaxTraceTime),
              .action = static_cast<FaultAction>(reader.ParseChoice(kAction, kActionNames)),
              .target = ParseTarget(reader)};
  const FaultAction action = fault.action;
  if (TakesDelay(action)) fault.duration = reader.ParseMilliseconds(kValue, kMaxInjectedDelay);
  if (TakesPercent(action))
    fault.percent = reader.ParseNumber(kValue, 0, action == kLimitPackets ? 10000 : 100);
  const bool targets_all = fault.target.kind == FaultTargetKind::kAll;
  if (IsClusterWide(action)) {
    fault.duration = reader.ParseMilliseconds(kValue, kMaxTraceTime);
    if (!targets_all) reader.RejectField(kTarget, "this action takes the target all");
  } else if (targets_all && action != kRestart && action != kResume && action != kHeal) {
    reader.RejectField(kAction, "the target all takes restart, resume or heal");
  }
  if (fault.target.kind == FaultTargetKind::kLink && action != kIsolate && action != kDelay &&
      action != kHeal) {
    reader.RejectField(kAction, "a link takes isolate, delay or heal");
  }
  return fault;
}

}  // namespace

std::span<const std::string_view> GetFaultActionNames() { return kActionNames; }

std::string_view GetFaultActionName(FaultAction action) {
  return kActionNames[static_cast<size_t>(action)];
}

std::string FormatFaultTarget(const FaultTarget& target) {
  if (target.kind == FaultTargetKind::kCity) return fmt::format("{}{}", kCityPrefix, target.city);
  if (target.kind == FaultTargetKind::kNode) {
    return fmt::format("{}{}", kNodePrefix, ToInteger(target.node_id));
  }
  if (target.kind == FaultTargetKind::kLink) {
    return fmt::format("{}{}/{}", kLinkPrefix, target.city, target.other_city);
  }
  return std::string(kTargetNames[static_cast<size_t>(target.kind)]);
}

void SortFaults(std::span<Fault> faults) {
  std::stable_sort(faults.begin(), faults.end(),
                   [](const Fault& a, const Fault& b) { return a.time < b.time; });
}

Result<std::vector<Fault>> ReadFaults(const std::filesystem::path& path) {
  CsvReader reader(path, {"time_ms", "action", "target", "value"});
  std::vector<Fault> faults;
  while (reader.ReadRow()) faults.push_back(ParseFault(reader));
  SortFaults(faults);
  return reader.GetStatus().map([&] { return std::move(faults); });
}

Result<> WriteFaults(std::span<const Fault> faults, const std::filesystem::path& path) {
  CsvWriter writer(path, "time_ms,action,target,value");
  for (const Fault& fault : faults) {
    std::string value;
    if (TakesPercent(fault.action)) value = fmt::to_string(fault.percent);
    if (TakesDelay(fault.action) || IsClusterWide(fault.action)) {
      value = fmt::to_string(ToMilliseconds(fault.duration));
    }
    writer.WriteRow(ToMilliseconds(fault.time), GetFaultActionName(fault.action),
                    QuoteCsvField(FormatFaultTarget(fault.target)), value);
  }
  return writer.CloseFile();
}

}  // namespace localemix
