#include "workload/voice_files.h"

#include <absl/strings/str_split.h>

#include <set>

#include "base/text.h"
#include "workload/csv_reader.h"
#include "workload/csv_writer.h"
#include "workload/trace_lookup.h"

namespace localemix {
namespace {

constexpr size_t kMaxTraceChannels = 8;
constexpr float kMinTraceRange = 0.1F;
constexpr float kMaxReference = 200;

// Returns null, and rejects the field, if the trace has no such player.
TracePlayer* ParsePlayer(CsvReader& reader, size_t column, Trace& trace) {
  const auto index = FindPlayerIndex(trace, PlayerId{reader.ParseInteger(column)});
  if (!index) reader.RejectField(column, "players.csv has no such player");
  return index ? &trace.players[*index] : nullptr;
}

uint32_t ParseMask(CsvReader& reader, size_t column) {
  const uint64_t mask = reader.ParseInteger(column);
  if (mask > UINT32_MAX) reader.RejectField(column, "expected a mask of at most 32 bits");
  return mask;
}

std::vector<uint64_t> ParseChannelIds(CsvReader& reader, size_t column) {
  const std::string text(reader.GetText(column));
  std::vector<uint64_t> ids;
  for (const auto item : absl::StrSplit(text, absl::ByAnyChar("/ "), absl::SkipEmpty()))
    ids.push_back(ParseInteger<uint64_t>(std::string(item)).value_or(0));
  if (std::ranges::count(ids, 0) > 0 || ids.size() > kMaxTraceChannels ||
      std::set(ids.begin(), ids.end()).size() < ids.size())
    reader.RejectField(column, "expected at most 8 different channel IDs above 0, separated by /");
  return ids;
}

template <typename Change>
void InsertChange(std::vector<Change>& changes, Change change) {
  const auto next = std::ranges::upper_bound(changes, change.time, {}, &Change::time);
  changes.insert(next, std::move(change));
}

Result<> ReadRoles(const std::filesystem::path& file, Trace& trace) {
  enum { kTime, kId, kSpeakMask, kHearMask, kReference, kChannels, kSpeaksIn, kStages };
  CsvReader reader(file, {"time_ms", "player_id", "speak_mask", "hear_mask", "reference_m",
                          "channels", "speaks_in", "stages"});
  while (reader.ReadRow()) {
    TraceRole role{reader.ParseMilliseconds(kTime, kMaxTraceTime), ParseMask(reader, kSpeakMask),
                   ParseMask(reader, kHearMask),
                   static_cast<float>(reader.ParseNumber(kReference, 0, kMaxReference))};
    for (const uint64_t id : ParseChannelIds(reader, kChannels)) role.channels.push_back({id});
    for (const auto& [column, flag] : {std::pair(kSpeaksIn, &TraceMembership::may_speak),
                                       std::pair(kStages, &TraceMembership::is_stage)}) {
      for (const uint64_t id : ParseChannelIds(reader, column)) {
        const auto found = std::ranges::find(role.channels, id, &TraceMembership::channel_id);
        if (found == role.channels.end()) {
          reader.RejectField(column, fmt::format("channels lacks {}", id));
        } else {
          *found.*flag = true;
        }
      }
    }
    if (TracePlayer* player = ParsePlayer(reader, kId, trace))
      InsertChange(player->roles, std::move(role));
  }
  return reader.GetStatus();
}

Result<> ReadTargets(const std::filesystem::path& file, Trace& trace) {
  enum { kTime, kId, kRange, kChannels };
  CsvReader reader(file, {"time_ms", "player_id", "range_m", "channels"});
  while (reader.ReadRow()) {
    TraceTargets targets{.time = reader.ParseMilliseconds(kTime, kMaxTraceTime),
                         .channel_ids = ParseChannelIds(reader, kChannels)};
    if (!reader.GetText(kRange).empty())
      targets.range = static_cast<float>(reader.ParseNumber(kRange, 0, kMaxCoordinate));
    if (targets.range < (targets.channel_ids.empty() || targets.range > 0 ? kMinTraceRange : 0))
      reader.RejectField(kRange, "expected at least 0.1, or 0 beside a channel");
    if (TracePlayer* player = ParsePlayer(reader, kId, trace))
      InsertChange(player->targets, std::move(targets));
  }
  return reader.GetStatus();
}

// Lists the channels with `flag`, or all of them if it is null.
std::string FormatChannels(const TraceRole& role, bool TraceMembership::*flag) {
  std::vector<uint64_t> ids;
  for (const TraceMembership& membership : role.channels) {
    if (flag == nullptr || membership.*flag) ids.push_back(membership.channel_id);
  }
  return fmt::to_string(fmt::join(ids, "/"));
}

}  // namespace

Result<> ReadVoiceFiles(const std::filesystem::path& directory, Trace& trace) {
  for (const auto& [name, read_file] :
       {std::pair("roles.csv", &ReadRoles), std::pair("targets.csv", &ReadTargets)}) {
    std::error_code error;
    if (!std::filesystem::exists(directory / name, error) && !error) continue;
    if (Result<> status = read_file(directory / name, trace); !status) return status;
  }
  return {};
}

Result<> WriteVoiceFiles(const Trace& trace, const std::filesystem::path& directory) {
  CsvWriter roles(directory / "roles.csv",
                  "time_ms,player_id,speak_mask,hear_mask,reference_m,channels,speaks_in,stages");
  CsvWriter targets(directory / "targets.csv", "time_ms,player_id,range_m,channels");
  for (const TracePlayer& player : trace.players) {
    for (const TraceRole& role : player.roles) {
      roles.WriteRow(ToMilliseconds(role.time), ToInteger(player.id), role.speak_mask,
                     role.hear_mask, role.reference_distance, FormatChannels(role, nullptr),
                     FormatChannels(role, &TraceMembership::may_speak),
                     FormatChannels(role, &TraceMembership::is_stage));
    }
    for (const auto& [time, range, channel_ids] : player.targets) {
      targets.WriteRow(ToMilliseconds(time), ToInteger(player.id),
                       std::isinf(range) ? "" : fmt::to_string(range),
                       fmt::to_string(fmt::join(channel_ids, "/")));
    }
  }
  return roles.CloseFile().and_then([&] { return targets.CloseFile(); });
}

}  // namespace localemix
