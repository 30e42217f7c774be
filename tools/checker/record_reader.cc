#include "checker/record_reader.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "base/serialization.h"
#include "base/text.h"
#include "checker/checker_shard.h"
#include "checker/player_history.h"
#include "checker/record_format.h"
#include "checker/thresholds.h"
#include "workload/csv_reader.h"
#include "workload/trace_lookup.h"

namespace localemix {
namespace {

Duration ParseTime(CsvReader& row, size_t column) {
  const std::optional<int64_t> count = ParseInteger<int64_t>(row.GetText(column));
  if (count && -kMaxTraceTime <= Duration{*count} && Duration{*count} <= kMaxTraceTime)
    return Duration{*count};
  row.RejectField(column, "expected a time in microseconds");
  return {};
}

// Applies the `key=value` items of a notice's detail. Returns false if a value is malformed.
bool ParseDetail(const std::string& detail, ReceivedNotice& received) {
  for (const auto item : absl::StrSplit(detail, ';')) {
    const std::pair<std::string, std::string> entry = absl::StrSplit(item, '=');
    const auto& [key, value] = entry;
    if (key == "cause" && value == kRecordedCauses[ToInteger(DelayCause::kPhysics)]) {
      received.notice.cause = DelayCause::kPhysics;
    }
    if (key == "cause" || key == "all") continue;
    double number = 0;
    if (!absl::SimpleAtod(value, &number) || !(std::abs(number) < 1e12)) return false;
    if (key == "beyond_m") received.notice.beyond_distance = number;
    if (key == "estimated_ms") received.notice.estimated_delay = FromMilliseconds(number);
    if (key == "received_us") received.receive_time = Duration{std::llround(number)};
  }
  return true;
}

// Feeds the rows of a record to one shard.
class RecordReplay {
 public:
  RecordReplay(std::filesystem::path directory, const Trace& trace, const LatencyMatrix& matrix)
      : directory_(std::move(directory)), setup_{.trace = &trace, .matrix = &matrix} {}

  Result<RunReport> JudgeRecord(size_t thread_count) {
    try {
      ParseRunFile(nlohmann::json::parse(std::ifstream(directory_ / kRunFileName)));
    } catch (const nlohmann::json::exception& error) {
      RejectRunFile(error.what());
    }
    ReadTable(kFiredFaultsTable, &RecordReplay::ParseFault);
    ReadTable(kEpochsTable, &RecordReplay::ParseEpochEvent);
    ReadTable(kServedEpochsTable, &RecordReplay::ParseServedEpoch);
    ReadTable(kServerDropsTable, &RecordReplay::ParseServerDrop);
    ReadTable(kFrameArrivalsTable, &RecordReplay::ParseArrivalRun);
    ReadTable(kGatewayRoutesTable, &RecordReplay::ParseGatewayRun);
    ReadTable(kHostStallsTable, &RecordReplay::ParseHostStall);
    ReadTable(kFailoversTable, &RecordReplay::ParseFailover);
    ReadTable(kJoinRefusalsTable, &RecordReplay::ParseJoinRefusal);
    ReadTable(kDisclosuresTable, &RecordReplay::ParseDisclosure);
    ReadTable(kSecondUplinksTable, &RecordReplay::ParseSecondUplinks);
    ReadTable(kReleasesTable, &RecordReplay::ParseRelease);
    ReadTable(kRoutesTable, &RecordReplay::ParseRoute);
    ReadTable(kDropsTable, &RecordReplay::ParseDrop);
    ReadTable(kUplinkDropsTable, &RecordReplay::ParseUplinkDrop);
    ReadTable(kFramesTable, &RecordReplay::ParseFrame);
    ReadTable(kEmissionsTable, &RecordReplay::ParseEmission);
    ReadTable(kPlayoutTable, &RecordReplay::ParsePlayedFrame);
    ReadTable(kNoticesTable, &RecordReplay::ParseNotice);
    ReadTable(kChannelFramesTable, &RecordReplay::ParseSentChannelFrame);
    ReadTable(kChannelPlayoutTable, &RecordReplay::ParsePlayedChannelFrame);
    ReadTable(kChannelNoticesTable, &RecordReplay::ParseChannelNotice);
    FlushMix();
    return status_.and_then([&] { return shard_.FinishShard(); }).and_then([&](Bytes result) {
      evidence_.shard_results.push_back(std::move(result));
      evidence_.shard_results.push_back(Serialize(ShardResult{.served_epochs = served_epochs_}));
      return JudgeRun(setup_, evidence_, thread_count);
    });
  }

 private:
  using TimedKey = std::pair<PlayerId, int64_t>;

  void RejectRunFile(std::string_view reason) {
    status_ = MakeError(fmt::format("{}: {}", (directory_ / kRunFileName).string(), reason));
  }

  void RequireCity(const std::string& city) {
    if (setup_.matrix->FindCityIndex(city)) return;
    status_ = MakeError(fmt::format("{}: the latency matrix lacks the city {}", directory_.string(),
                                    QuoteText(city)));
  }

  void ParseRunFile(const nlohmann::json& run) {
    const auto get_time = [](const nlohmann::json& value) {
      return Duration{value.get<int64_t>()};
    };
    setup_.end_time = get_time(run.at("end_us"));
    if (setup_.end_time <= 0s || setup_.end_time > kMaxTraceTime) {
      RejectRunFile(fmt::format("end_us = {} is out of range", setup_.end_time.count()));
    }
    std::ranges::sort(run.at("checked_listeners").get_to(setup_.checked_listeners));
    for (const auto& mixer : run.at("mixers").items()) AddMixer(mixer.key(), mixer.value());
    for (const TracePlayer& player : setup_.trace->players) RequireCity(player.city);
    evidence_.clock_error = get_time(run.at("clock_error_us"));
    run.at("mixer_capacity").get_to(setup_.mixer_capacity);
    run.at("uses_faster_relays").get_to(setup_.uses_faster_relays);
    run.at("simulated").get_to(evidence_.is_simulated);
    run.at("invalid_reasons").get_to(evidence_.invalid_reasons);
    run.at("fault_delays_us").get_to(fault_delays_us_);
    for (const nlohmann::json& overload : run.at("overloads")) {
      evidence_.overloads.push_back({overload.at("mixer_id").get<NodeId>(),
                                     get_time(overload.at("start_us")),
                                     get_time(overload.at("end_us"))});
    }
  }

  void AddMixer(const std::string& key, const std::string& city) {
    RequireCity(city);
    std::vector<std::string>& cities = setup_.site_cities;
    const size_t site_index = std::ranges::find(cities, city) - cities.begin();
    if (site_index == cities.size()) cities.push_back(city);
    const std::optional<uint32_t> id = ParseInteger<uint32_t>(key);
    if (!id) return RejectRunFile(fmt::format("mixers: {} is not a node ID", QuoteText(key)));
    if (site_index >= kMaxSites)
      return RejectRunFile(fmt::format("mixers: over {} cities", kMaxSites));
    setup_.mixer_sites[NodeId{*id}] = static_cast<SiteId>(site_index);
  }

  void ReadTable(const RecordFile& table, void (RecordReplay::*parse_row)(CsvReader&)) {
    if (!status_) return;
    const std::vector<std::string> columns = absl::StrSplit(std::string(table.header), ',');
    CsvReader reader(directory_ / table.file_name, {columns.begin(), columns.end()});
    while (reader.ReadRow()) (this->*parse_row)(reader);
    if (status_) status_ = reader.GetStatus();
  }

  template <typename Evidence>
  void AddRow(const CsvReader& row, const Evidence& evidence) {
    if (row.GetStatus()) shard_.AddEvidence(evidence);
  }

  PlayerId ParsePlayer(CsvReader& row, size_t column) const {
    const PlayerId id{row.ParseInteger(column)};
    if (!FindPlayerIndex(*setup_.trace, id)) row.RejectField(column, "not in players.csv");
    return id;
  }

  void ParseFault(CsvReader& row) {
    FiredFault fault{ParseTime(row, 0),
                     static_cast<FaultAction>(row.ParseChoice(1, GetFaultActionNames()))};
    if (evidence_.faults.size() < fault_delays_us_.size()) {
      fault.added_delay = Duration{fault_delays_us_[evidence_.faults.size()]};
    }
    constexpr std::string_view kLinkPrefix = "link:";
    if (const std::string target(row.GetText(2)); target.starts_with(kLinkPrefix)) {
      const std::pair<std::string, std::string> cities =
          absl::StrSplit(target.substr(kLinkPrefix.size()), '/');
      RequireCity(fault.city = cities.first);
      RequireCity(fault.other_city = cities.second);
    } else {
      fault.node_id = static_cast<NodeId>(row.ParseInteger(2));
    }
    evidence_.faults.push_back(std::move(fault));
  }

  void ParseEpochEvent(CsvReader& row) {
    EpochEvent event{ParseTime(row, 0), static_cast<NodeId>(row.ParseInteger(1)),
                     static_cast<EpochEvidenceKind>(row.ParseChoice(2, kRecordedEvents)),
                     Epoch{row.ParseInteger(3)}};
    if (event.HasDigest() || !row.GetText(4).empty()) event.digest = row.ParseInteger(4);
    evidence_.epoch_events.push_back(event);
  }

  void ParseServedEpoch(CsvReader& row) {
    served_epochs_.push_back(
        {ParseTime(row, 0), static_cast<NodeId>(row.ParseInteger(1)), Epoch{row.ParseInteger(2)}});
  }

  void ParseServerDrop(CsvReader& row) {
    evidence_.server_drops.push_back({ParseTime(row, 0), static_cast<NodeId>(row.ParseInteger(1)),
                                      static_cast<NodeId>(row.ParseInteger(2))});
  }

  void ParseArrivalRun(CsvReader& row) {
    evidence_.frame_arrivals[{static_cast<NodeId>(row.ParseInteger(0)), ParsePlayer(row, 1)}]
        .push_back({{ParseTime(row, 2), ParseTime(row, 3)}, ParseTime(row, 4)});
  }

  void ParseGatewayRun(CsvReader& row) {
    evidence_.gateway_routes[{static_cast<NodeId>(row.ParseInteger(0)), ParsePlayer(row, 1)}]
        .push_back(
            {{ParseTime(row, 2), ParseTime(row, 3)}, static_cast<NodeId>(row.ParseInteger(4))});
  }

  void ParseHostStall(CsvReader& row) {
    evidence_.hosts.resize(1);  // A recorded run has one host.
    evidence_.hosts.front().stalls.push_back({ParseTime(row, 0), ParseTime(row, 1)});
  }

  void ParseFailover(CsvReader& row) {
    AddRow(row, FailoverGrant{ParseTime(row, 0), ParsePlayer(row, 1),
                              static_cast<NodeId>(row.ParseInteger(2))});
  }

  void ParseJoinRefusal(CsvReader& row) {
    AddRow(row, JoinRefusal{ParseTime(row, 0), ParsePlayer(row, 1),
                            static_cast<NodeId>(row.ParseInteger(2))});
  }

  void ParseDisclosure(CsvReader& row) {
    AddRow(row,
           DisclosedSpeaker{ParseTime(row, 0), ParsePlayer(row, 1), PlayerId{row.ParseInteger(2)}});
  }

  void ParseRelease(CsvReader& row) {
    AddRow(row, SentRelease{ParseTime(row, 0), ParsePlayer(row, 1),
                            static_cast<uint32_t>(row.ParseInteger(2)),
                            static_cast<NodeId>(row.ParseInteger(3))});
  }

  void ParseSecondUplinks(CsvReader& row) {
    PlannedUplinks plan{ParseTime(row, 0), ParsePlayer(row, 1)};
    const std::vector<std::string> items =
        absl::StrSplit(std::string(row.GetText(2)), '/', absl::SkipEmpty());
    for (const std::string& item : items) {
      const std::pair<std::string, std::string> parts =
          absl::StrSplit(item, absl::MaxSplits(':', 1));
      const std::optional<uint32_t> id = ParseInteger<uint32_t>(parts.first);
      const std::optional<SiteMask> sites = ParseInteger<SiteMask>(parts.second);
      if (!id || !sites) return row.RejectField(2, "expected MIXER_ID:SITE_MASK, separated by /");
      plan.uplinks.push_back({NodeId{*id}, *sites});
    }
    AddRow(row, plan);
  }

  void ParseRoute(CsvReader& row) {
    constexpr size_t kMaxPathLength = 5;
    const std::vector<std::string> cities = absl::StrSplit(std::string(row.GetText(3)), '/');
    if (cities.size() > kMaxPathLength) return row.RejectField(3, "expected at most 5 cities");
    uint32_t path = 0;
    for (auto city = cities.rbegin(); city != cities.rend(); ++city) {
      const auto site = std::ranges::find(setup_.site_cities, *city);
      if (site == setup_.site_cities.end())
        return row.RejectField(3, "expected cities of mixers in run.json");
      path = path * 64 + (site - setup_.site_cities.begin()) + 1;
    }
    paths_[{ParsePlayer(row, 1), PlayerId{row.ParseInteger(2)}}][ParseTime(row, 0)] = path;
  }

  void ParseDrop(CsvReader& row) {
    const MixedFrame frame{{PlayerId{row.ParseInteger(2)}}, ParseTime(row, 3)};
    if (row.GetText(0).empty()) {
      ++dropped_copy_counts_[{frame.entry.speaker_id, frame.capture_time.count()}];
    } else {
      AddRow(row, DroppedMix{ParsePlayer(row, 0), ParseTime(row, 1), {frame}});
    }
  }

  void ParseUplinkDrop(CsvReader& row) {
    AddRow(row, DroppedUplink{ParseTime(row, 0), ParsePlayer(row, 1)});
  }

  void ParseFrame(CsvReader& row) {
    CapturedFrame frame{ParseTime(row, 0), ParsePlayer(row, 1)};
    frame.copy_count = row.ParseInteger(2);
    const auto drops = dropped_copy_counts_.find({frame.speaker_id, frame.capture_time.count()});
    if (drops != dropped_copy_counts_.end()) frame.dropped_copy_count = drops->second;
    AddRow(row, frame);
  }

  // The record has no arrival times, and no play times of unchecked listeners, so both are taken
  // to be immediate.
  void ParseEmission(CsvReader& row) {
    SentEmission emission{ParseTime(row, 0), ParsePlayer(row, 1),
                          static_cast<NodeId>(row.ParseInteger(2))};
    if (!setup_.mixer_sites.contains(emission.mixer_id)) row.RejectField(2, "not in run.json");
    emission.login = row.ParseInteger(3);
    emission.fencing_token = row.ParseInteger(4);
    emission.mix_sequence = row.ParseInteger(5);
    emission.arrival_time = emission.send_time;
    if (!row.GetText(6).empty()) emission.mix_time = ParseTime(row, 6);
    AddRow(row, emission);
    if (!emission.mix_time) return;
    const PlayedMix mix{*emission.mix_time,     emission.listener_id,  emission.login,
                        emission.fencing_token, emission.mix_sequence, *emission.mix_time};
    if (setup_.IsChecked(mix.listener_id)) {
      sent_mixes_[{mix.listener_id, mix.mix_time.count()}] = {mix.login, mix.fencing_token,
                                                              mix.mix_sequence};
    } else {
      AddRow(row, mix);
    }
  }

  void ParsePlayedFrame(CsvReader& row) {
    const Duration play_time = ParseTime(row, 0) - thresholds::kLookAhead;
    const PlayerId listener_id = ParsePlayer(row, 1);
    const Duration mix_time = ParseTime(row, 2);
    if (std::tie(play_time, listener_id, mix_time) !=
        std::tie(mix_.play_time, mix_.listener_id, mix_.mix_time)) {
      FlushMix();
      const auto sent = sent_mixes_.find({listener_id, mix_time.count()});
      if (sent == sent_mixes_.end())
        return row.RejectField(2, "no such mix of a checked listener in emissions.csv");
      const auto [login, fencing_token, mix_sequence] = sent->second;
      mix_ = {play_time, listener_id, login, fencing_token, mix_sequence, mix_time};
    }
    MixedFrame frame{{PlayerId{row.ParseInteger(3)}}, ParseTime(row, 4)};
    const std::map<Duration, uint32_t>& paths = paths_[{listener_id, frame.entry.speaker_id}];
    const auto next_path = paths.upper_bound(frame.capture_time);
    if (next_path == paths.begin())
      return row.RejectField(4, "the pair has no route in routes.csv");
    frame.entry.path = std::prev(next_path)->second;
    frame.entry.gain_left = row.ParseNumber(6, -kMaxSpeakerVolume, kMaxSpeakerVolume);
    frame.entry.gain_right = row.ParseNumber(7, -kMaxSpeakerVolume, kMaxSpeakerVolume);
    mix_.frames.push_back(frame);
  }

  void FlushMix() {
    if (!mix_.frames.empty()) shard_.AddEvidence(std::exchange(mix_, {}));
  }

  void ParseNotice(CsvReader& row) {
    ReceivedNotice received{ParseTime(row, 1), ParsePlayer(row, 2), ParseTime(row, 0),
                            ParseTime(row, 1)};
    if (!row.GetText(3).empty()) received.notice.speaker_id = PlayerId{row.ParseInteger(3)};
    received.notice.reason = static_cast<NoticeReason>(row.ParseChoice(4, kRecordedReasons));
    if (!ParseDetail(std::string(row.GetText(5)), received))
      row.RejectField(5, "expected key=number items");
    AddRow(row, received);
  }

  void ParseSentChannelFrame(CsvReader& row) {
    AddRow(row,
           SentChannelFrame{ParseTime(row, 0), ParsePlayer(row, 1), PlayerId{row.ParseInteger(2)},
                            row.ParseInteger(3), ParseTime(row, 4), row.ParseInteger(5) != 0});
  }

  void ParsePlayedChannelFrame(CsvReader& row) {
    AddRow(row, PlayedChannelFrame{ParseTime(row, 0), ParsePlayer(row, 1),
                                   PlayerId{row.ParseInteger(2)}, ParseTime(row, 3)});
  }

  void ParseChannelNotice(CsvReader& row) {
    AddRow(row, ReceivedChannelNotice{ParseTime(row, 0),
                                      ParsePlayer(row, 1),
                                      row.ParseInteger(2),
                                      {ParseTime(row, 3), ParseTime(row, 4)},
                                      row.ParseChoice(5, kRecordedChannelReasons) == 1});
  }

  std::filesystem::path directory_;
  RunSetup setup_;
  RunEvidence evidence_;
  CheckerShard shard_{setup_};
  Result<> status_;
  std::vector<int64_t> fault_delays_us_;
  std::vector<ServedEpoch> served_epochs_;  // Sampled already, so they bypass `shard_`.
  absl::flat_hash_map<TimedKey, uint8_t> dropped_copy_counts_;
  absl::flat_hash_map<TimedKey, std::array<uint32_t, 3>> sent_mixes_;
  // By listener and speaker, then by the capture time from which the path applies.
  absl::flat_hash_map<std::pair<PlayerId, PlayerId>, std::map<Duration, uint32_t>> paths_;
  PlayedMix mix_;  // Collects consecutive rows of playout.csv.
};

}  // namespace

Result<RunReport> RecheckRecord(const std::filesystem::path& directory, const LatencyMatrix& matrix,
                                size_t thread_count) {
  return ReadTrace(directory).and_then([&](const Trace& trace) {
    return RecordReplay(directory, trace, matrix).JudgeRecord(thread_count);
  });
}

}  // namespace localemix
