#include "workload/trace.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <array>

#include "workload/csv_reader.h"
#include "workload/csv_writer.h"
#include "workload/trace_lookup.h"
#include "workload/voice_files.h"

namespace localemix {
namespace {

using std::filesystem::path;

constexpr std::array<std::string_view, 4> kMoveKindNames = {"join", "move", "teleport", "leave"};

struct MoveRow {
  Waypoint waypoint;
  size_t player_index = 0;
  size_t line_number = 0;
};

void SortByTime(std::vector<MoveRow>& rows) {
  std::stable_sort(rows.begin(), rows.end(), [](const MoveRow& a, const MoveRow& b) {
    return a.waypoint.time < b.waypoint.time;
  });
}

size_t ParsePlayerIndex(CsvReader& reader, size_t column, const Trace& trace) {
  const auto index = FindPlayerIndex(trace, PlayerId{reader.ParseInteger(column)});
  if (!index) reader.RejectField(column, "players.csv has no such player");
  return index.value_or(0);
}

// An absent column and an empty field mean 0.
Duration ParseOptionalDuration(CsvReader& reader, std::optional<size_t> column, Duration maximum) {
  if (!column || reader.GetText(*column).empty()) return {};
  return reader.ParseMilliseconds(*column, maximum);
}

Result<> ReadPlayers(const path& file, Trace& trace) {
  enum { kId, kCity, kAccessDelay, kJitter, kLoss };
  CsvReader reader(file, {"player_id", "city", "access_delay_ms", "jitter_ms", "loss_percent"});
  const std::optional<size_t> stall_column = reader.FindColumn("stall_ms");
  const std::optional<size_t> period_column = reader.FindColumn("stall_period_ms");
  const std::optional<size_t> block_column = reader.FindColumn("capture_block_ms");
  absl::flat_hash_set<PlayerId> ids;
  while (reader.ReadRow()) {
    TracePlayer player{
        .id = PlayerId{reader.ParseInteger(kId)},
        .city = std::string(reader.GetText(kCity)),
        .access_delay = reader.ParseMilliseconds(kAccessDelay, kMaxInjectedDelay),
        .jitter = reader.ParseMilliseconds(kJitter, kMaxInjectedDelay),
        .loss_percent = reader.ParseNumber(kLoss, 0, 100),
        .stall = ParseOptionalDuration(reader, stall_column, kMaxInjectedDelay),
        .stall_period = ParseOptionalDuration(reader, period_column, kMaxTraceTime),
        .capture_block = ParseOptionalDuration(reader, block_column, kMaxInjectedDelay)};
    if (player.stall > 0s && player.stall >= player.stall_period) {
      reader.RejectField(*stall_column,
                         fmt::format("expected less than stall_period_ms, which is {}",
                                     ToMilliseconds(player.stall_period)));
    }
    if (!ids.insert(player.id).second) reader.RejectField(kId, "an earlier row has the same ID");
    if (player.city.empty()) reader.RejectField(kCity, "expected a city's name");
    trace.players.push_back(std::move(player));
  }
  std::sort(trace.players.begin(), trace.players.end(),
            [](const TracePlayer& a, const TracePlayer& b) { return a.id < b.id; });
  return reader.GetStatus();
}

Result<> AppendWaypoints(const path& file, std::span<const MoveRow> rows, Trace& trace) {
  for (const MoveRow& row : rows) {
    TracePlayer& player = trace.players[row.player_index];
    const bool is_online = IsOnline(player, row.waypoint.time);
    if (is_online == (row.waypoint.kind == MoveKind::kJoin)) {
      return MakeError(FormatFieldError(
          file, row.line_number, "kind", kMoveKindNames[ToInteger(row.waypoint.kind)],
          fmt::format("player {} is {} at time_ms {}", ToInteger(player.id),
                      is_online ? "already online" : "offline",
                      ToMilliseconds(row.waypoint.time))));
    }
    player.waypoints.push_back(row.waypoint);
    trace.duration = std::max(trace.duration, row.waypoint.time);
  }
  return {};
}

Result<> ReadMoves(const path& file, Trace& trace) {
  enum { kTime, kId, kX, kY, kZ, kKind };
  CsvReader reader(file, {"time_ms", "player_id", "x", "y", "z", "kind"});
  std::vector<MoveRow> rows;
  while (reader.ReadRow()) {
    const auto kind = static_cast<MoveKind>(reader.ParseChoice(kKind, kMoveKindNames));
    const auto parse_coordinate = [&](size_t column) {
      if (kind == MoveKind::kLeave && reader.GetText(column).empty()) return 0.0F;
      return static_cast<float>(reader.ParseNumber(column, -kMaxCoordinate, kMaxCoordinate));
    };
    rows.push_back({{reader.ParseMilliseconds(kTime, kMaxTraceTime),
                     {parse_coordinate(kX), parse_coordinate(kY), parse_coordinate(kZ)},
                     kind},
                    ParsePlayerIndex(reader, kId, trace),
                    reader.GetLineNumber()});
  }
  SortByTime(rows);
  return reader.GetStatus().and_then([&] { return AppendWaypoints(file, rows, trace); });
}

Result<> ReadTalk(const path& file, Trace& trace) {
  enum { kStart, kEnd, kId };
  CsvReader reader(file, {"start_ms", "end_ms", "player_id"});
  while (reader.ReadRow()) {
    const TalkSpurt spurt{reader.ParseMilliseconds(kStart, kMaxTraceTime),
                          reader.ParseMilliseconds(kEnd, kMaxTraceTime)};
    if (spurt.end < spurt.start) reader.RejectField(kEnd, "expected at least start_ms");
    const size_t index = ParsePlayerIndex(reader, kId, trace);
    if (!reader.GetStatus()) break;
    trace.players[index].talk_spurts.push_back(spurt);
    trace.duration = std::max(trace.duration, spurt.end);
  }
  for (TracePlayer& player : trace.players) MergeTalkSpurts(player.talk_spurts);
  return reader.GetStatus();
}

Result<> ReadOptionalFaults(const path& file, Trace& trace) {
  std::error_code error;
  if (!std::filesystem::exists(file, error) && !error) return {};
  return ReadFaults(file).map([&](std::vector<Fault> faults) {
    if (!faults.empty()) trace.duration = std::max(trace.duration, faults.back().time);
    trace.faults = std::move(faults);
  });
}

Result<> WritePlayers(const Trace& trace, const path& file) {
  CsvWriter writer(file,
                   "player_id,city,access_delay_ms,jitter_ms,loss_percent,stall_ms,stall_period_ms,"
                   "capture_block_ms");
  for (const TracePlayer& player : trace.players) {
    writer.WriteRow(ToInteger(player.id), QuoteCsvField(player.city),
                    ToMilliseconds(player.access_delay), ToMilliseconds(player.jitter),
                    player.loss_percent, ToMilliseconds(player.stall),
                    ToMilliseconds(player.stall_period), ToMilliseconds(player.capture_block));
  }
  return writer.CloseFile();
}

Result<> WriteMoves(const Trace& trace, const path& file) {
  std::vector<MoveRow> rows;
  for (size_t index = 0; index < trace.players.size(); ++index) {
    for (const Waypoint& waypoint : trace.players[index].waypoints)
      rows.push_back({waypoint, index});
  }
  SortByTime(rows);
  CsvWriter writer(file, "time_ms,player_id,x,y,z,kind");
  for (const MoveRow& row : rows) {
    const auto& [time, position, kind] = row.waypoint;
    writer.WriteRow(ToMilliseconds(time), ToInteger(trace.players[row.player_index].id), position.x,
                    position.y, position.z, kMoveKindNames[ToInteger(kind)]);
  }
  return writer.CloseFile();
}

Result<> WriteTalk(const Trace& trace, const path& file) {
  std::vector<std::tuple<Duration, Duration, PlayerId>> rows;
  for (const TracePlayer& player : trace.players) {
    for (const auto& [start, end] : player.talk_spurts) rows.emplace_back(start, end, player.id);
  }
  std::sort(rows.begin(), rows.end());
  CsvWriter writer(file, "start_ms,end_ms,player_id");
  for (const auto& [start, end, id] : rows) {
    writer.WriteRow(ToMilliseconds(start), ToMilliseconds(end), ToInteger(id));
  }
  return writer.CloseFile();
}

}  // namespace

void MergeTalkSpurts(std::vector<TalkSpurt>& spurts) {
  std::sort(spurts.begin(), spurts.end(),
            [](const TalkSpurt& a, const TalkSpurt& b) { return a.start < b.start; });
  size_t merged_count = 0;
  for (const TalkSpurt spurt : spurts) {
    if (merged_count > 0 && spurt.start <= spurts[merged_count - 1].end) {
      spurts[merged_count - 1].end = std::max(spurts[merged_count - 1].end, spurt.end);
    } else if (spurt.start < spurt.end) {
      spurts[merged_count++] = spurt;
    }
  }
  spurts.resize(merged_count);
}

Result<Trace> ReadTrace(const path& directory) {
  Trace trace;
  return ReadPlayers(directory / "players.csv", trace)
      .and_then([&] { return ReadMoves(directory / "moves.csv", trace); })
      .and_then([&] { return ReadTalk(directory / "talk.csv", trace); })
      .and_then([&] { return ReadVoiceFiles(directory, trace); })
      .and_then([&] { return ReadOptionalFaults(directory / "faults.csv", trace); })
      .map([&] { return std::move(trace); });
}

Result<> WriteTrace(const Trace& trace, const path& directory) {
  std::error_code error;
  std::filesystem::create_directories(directory, error);
  if (error)
    return MakeError(fmt::format("{}: cannot create: {}", directory.string(), error.message()));
  return WritePlayers(trace, directory / "players.csv")
      .and_then([&] { return WriteMoves(trace, directory / "moves.csv"); })
      .and_then([&] { return WriteTalk(trace, directory / "talk.csv"); })
      .and_then([&] { return WriteVoiceFiles(trace, directory); })
      .and_then([&] { return WriteFaults(trace.faults, directory / "faults.csv"); });
}

}  // namespace localemix
