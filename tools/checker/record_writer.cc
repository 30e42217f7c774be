#include "checker/record_writer.h"

#include <absl/container/flat_hash_map.h>

#include <nlohmann/json.hpp>

#include "checker/evidence_spool.h"
#include "checker/record_format.h"
#include "checker/run_facts.h"
#include "checker/thresholds.h"
#include "workload/csv_writer.h"

namespace localemix {
namespace {

using Path = std::filesystem::path;

CsvWriter CreateTable(const Path& directory, const RecordFile& table) {
  return {directory / table.file_name, table.header};
}

std::string FormatDetail(const ReceivedNotice& received) {
  const Notice& notice = received.notice;
  std::string detail;
  if (!notice.speaker_id) {
    detail =
        notice.beyond_distance > 0 ? fmt::format("beyond_m={};", notice.beyond_distance) : "all;";
  }
  if (notice.reason == NoticeReason::kOverBudget) {
    detail += fmt::format("estimated_ms={};cause={};", ToMilliseconds(notice.estimated_delay),
                          kRecordedCauses[ToInteger(notice.cause)]);
  }
  return detail + fmt::format("received_us={}", received.receive_time.count());
}

// Converts spooled evidence to rows.
class EvidenceTables {
 public:
  EvidenceTables(const RunFacts& facts, const Path& directory)
      : facts_(facts),
        frames_(CreateTable(directory, kFramesTable)),
        emissions_(CreateTable(directory, kEmissionsTable)),
        playout_(CreateTable(directory, kPlayoutTable)),
        drops_(CreateTable(directory, kDropsTable)),
        uplink_drops_(CreateTable(directory, kUplinkDropsTable)),
        notices_(CreateTable(directory, kNoticesTable)),
        routes_(CreateTable(directory, kRoutesTable)),
        failovers_(CreateTable(directory, kFailoversTable)),
        join_refusals_(CreateTable(directory, kJoinRefusalsTable)),
        disclosures_(CreateTable(directory, kDisclosuresTable)),
        second_uplinks_(CreateTable(directory, kSecondUplinksTable)),
        releases_(CreateTable(directory, kReleasesTable)),
        served_epochs_(CreateTable(directory, kServedEpochsTable)),
        channel_frames_(CreateTable(directory, kChannelFramesTable)),
        channel_playout_(CreateTable(directory, kChannelPlayoutTable)),
        channel_notices_(CreateTable(directory, kChannelNoticesTable)),
        epoch_events_(facts.GetEvidence().epoch_events) {}

  void operator()(const CapturedFrame& frame) {
    frames_.WriteRow(frame.capture_time.count(), ToInteger(frame.speaker_id), frame.copy_count);
    for (int copy = 0; copy < frame.dropped_copy_count; ++copy) {
      drops_.WriteRow("", "", ToInteger(frame.speaker_id), frame.capture_time.count());
    }
  }

  void operator()(const DroppedUplink& uplink) {
    uplink_drops_.WriteRow(uplink.send_time.count(), ToInteger(uplink.player_id));
  }

  void operator()(const SentEmission& emission) {
    emissions_.WriteRow(emission.send_time.count(), ToInteger(emission.listener_id),
                        ToInteger(emission.mixer_id), emission.login, emission.fencing_token,
                        emission.mix_sequence,
                        emission.mix_time ? fmt::to_string(emission.mix_time->count()) : "");
  }

  void operator()(const PlayedMix& mix) {
    const PlayerFacts& listener = facts_.GetPlayer(mix.listener_id);
    for (const auto& [entry, capture_time] : mix.frames) {
      if (entry.part_index != 0) continue;
      const PlayerFacts* speaker = facts_.FindPlayer(entry.speaker_id);
      const Duration route =
          speaker ? facts_.GetRouteTaken(*speaker, listener, entry.path, capture_time) : 0s;
      playout_.WriteRow((mix.play_time + thresholds::kLookAhead).count(),
                        ToInteger(mix.listener_id), mix.mix_time.count(),
                        ToInteger(entry.speaker_id), capture_time.count(), route.count(),
                        entry.gain_left, entry.gain_right);
      WriteRouteChange(mix.listener_id, entry, capture_time);
    }
  }

  void operator()(const DroppedMix& mix) {
    for (const auto& [entry, capture_time] : mix.frames) {
      if (entry.part_index != 0) continue;
      drops_.WriteRow(ToInteger(mix.listener_id), mix.mix_time.count(), ToInteger(entry.speaker_id),
                      capture_time.count());
    }
  }

  void operator()(const ReceivedNotice& received) {
    const Notice& notice = received.notice;
    notices_.WriteRow(received.start.count(), received.end.count(), ToInteger(received.listener_id),
                      notice.speaker_id ? fmt::to_string(ToInteger(*notice.speaker_id)) : "",
                      kRecordedReasons[ToInteger(notice.reason)], FormatDetail(received));
  }

  void operator()(const SentChannelFrame& frame) {
    channel_frames_.WriteRow(frame.send_time.count(), ToInteger(frame.listener_id),
                             ToInteger(frame.speaker_id), frame.channel_id,
                             frame.capture_time.count(), frame.is_dropped ? 1 : 0);
  }

  void operator()(const PlayedChannelFrame& frame) {
    channel_playout_.WriteRow(frame.play_time.count(), ToInteger(frame.listener_id),
                              ToInteger(frame.speaker_id), frame.capture_time.count());
  }

  void operator()(const ReceivedChannelNotice& notice) {
    channel_notices_.WriteRow(notice.receive_time.count(), ToInteger(notice.listener_id),
                              notice.channel_id, notice.capture_times.start.count(),
                              notice.capture_times.end.count(),
                              kRecordedChannelReasons[notice.is_full ? 1 : 0]);
  }

  void operator()(const FailoverGrant& grant) {
    failovers_.WriteRow(grant.time.count(), ToInteger(grant.listener_id),
                        ToInteger(grant.failed_mixer_id));
  }

  void operator()(const JoinRefusal& refusal) {
    join_refusals_.WriteRow(refusal.time.count(), ToInteger(refusal.player_id),
                            ToInteger(refusal.mixer_id));
  }

  void operator()(const DisclosedSpeaker& disclosure) {
    disclosures_.WriteRow(disclosure.send_time.count(), ToInteger(disclosure.listener_id),
                          ToInteger(disclosure.speaker_id));
  }

  void operator()(const PlannedUplinks& plan) {
    std::string items;
    for (const auto& [mixer_id, destinations] : plan.uplinks)
      items += fmt::format("{}{}:{}", items.empty() ? "" : "/", ToInteger(mixer_id), destinations);
    second_uplinks_.WriteRow(plan.send_time.count(), ToInteger(plan.player_id), items);
  }

  void operator()(const SentRelease& release) {
    releases_.WriteRow(release.send_time.count(), ToInteger(release.player_id),
                       release.fencing_token, ToInteger(release.successor_id));
  }

  void operator()(const ServedEpoch& sample) {
    served_epochs_.WriteRow(sample.time.count(), ToInteger(sample.mixer_id),
                            ToInteger(sample.epoch));
  }

  void operator()(const EpochEvent& event) { epoch_events_.push_back(event); }

  // Those of the run and of the spools.
  const std::vector<EpochEvent>& GetEpochEvents() const { return epoch_events_; }

  Result<> CloseFiles() {
    for (CsvWriter* table :
         {&frames_, &emissions_, &playout_, &drops_, &uplink_drops_, &notices_, &routes_,
          &failovers_, &join_refusals_, &disclosures_, &second_uplinks_, &releases_,
          &served_epochs_, &channel_frames_, &channel_playout_, &channel_notices_}) {
      if (Result<> status = table->CloseFile(); !status) return status;
    }
    return {};
  }

 private:
  void WriteRouteChange(PlayerId listener_id, const ManifestEntry& entry, Duration capture_time) {
    if (std::exchange(paths_[{listener_id, entry.speaker_id}], entry.path) == entry.path) return;
    std::string cities;
    for (const SiteId site : DecodePath(entry.path))
      cities += (cities.empty() ? "" : "/") + facts_.GetSetup().site_cities.at(ToInteger(site));
    routes_.WriteRow(capture_time.count(), ToInteger(listener_id), ToInteger(entry.speaker_id),
                     QuoteCsvField(cities));
  }

  const RunFacts& facts_;
  CsvWriter frames_;
  CsvWriter emissions_;
  CsvWriter playout_;
  CsvWriter drops_;
  CsvWriter uplink_drops_;
  CsvWriter notices_;
  CsvWriter routes_;
  CsvWriter failovers_;
  CsvWriter join_refusals_;
  CsvWriter disclosures_;
  CsvWriter second_uplinks_;
  CsvWriter releases_;
  CsvWriter served_epochs_;
  CsvWriter channel_frames_;
  CsvWriter channel_playout_;
  CsvWriter channel_notices_;
  std::vector<EpochEvent> epoch_events_;
  absl::flat_hash_map<std::pair<PlayerId, PlayerId>, uint32_t> paths_;  // By listener and speaker.
};

Result<> WriteEpochs(std::vector<EpochEvent> events, const Path& directory) {
  std::ranges::stable_sort(events, {}, &EpochEvent::time);
  CsvWriter table = CreateTable(directory, kEpochsTable);
  for (const EpochEvent& event : events) {
    table.WriteRow(event.time.count(), ToInteger(event.node_id),
                   kRecordedEvents[ToInteger(event.kind)], ToInteger(event.epoch),
                   event.HasDigest() ? fmt::to_string(event.digest) : "");
  }
  return table.CloseFile();
}

Result<> ConvertSpools(const RunFacts& facts, std::span<const Path> spool_paths,
                       const Path& directory) {
  EvidenceTables tables(facts, directory);
  const auto write_rows = [&](const SpooledEvidence& evidence) { std::visit(tables, evidence); };
  for (const Path& path : spool_paths) {
    if (Result<> status = ReadSpool(path, write_rows); !status) return status;
  }
  return tables.CloseFiles().and_then(
      [&] { return WriteEpochs(tables.GetEpochEvents(), directory); });
}

Result<> WriteFiredFaults(const RunEvidence& evidence, const Path& directory) {
  CsvWriter table = CreateTable(directory, kFiredFaultsTable);
  for (const FiredFault& fault : evidence.faults) {
    const std::string target =
        fault.node_id == kNoNode
            ? FormatFaultTarget({FaultTargetKind::kLink, fault.city, fault.other_city})
            : fmt::to_string(ToInteger(fault.node_id));
    table.WriteRow(fault.time.count(), GetFaultActionName(fault.action), QuoteCsvField(target));
  }
  return table.CloseFile();
}

Result<> WriteServerDrops(const RunFacts& facts, const Path& directory) {
  CsvWriter table = CreateTable(directory, kServerDropsTable);
  for (const ServerDrop& drop : facts.FindServerDrops({-kUnboundedTime, kUnboundedTime}))
    table.WriteRow(drop.time.count(), ToInteger(drop.source), ToInteger(drop.destination));
  return table.CloseFile();
}

Result<> WriteFrameArrivals(const RunEvidence& evidence, const Path& directory) {
  CsvWriter table = CreateTable(directory, kFrameArrivalsTable);
  for (const auto& [key, runs] : evidence.frame_arrivals) {
    for (const auto& [times, max_transit] : runs) {
      table.WriteRow(ToInteger(key.first), ToInteger(key.second), times.start.count(),
                     times.end.count(), max_transit.count());
    }
  }
  return table.CloseFile();
}

Result<> WriteGatewayRoutes(const RunEvidence& evidence, const Path& directory) {
  CsvWriter table = CreateTable(directory, kGatewayRoutesTable);
  for (const auto& [key, runs] : evidence.gateway_routes) {
    for (const auto& [times, gateway_id] : runs) {
      table.WriteRow(ToInteger(key.first), ToInteger(key.second), times.start.count(),
                     times.end.count(), ToInteger(gateway_id));
    }
  }
  return table.CloseFile();
}

Result<> WriteHostStalls(const RunEvidence& evidence, const Path& directory) {
  CsvWriter table = CreateTable(directory, kHostStallsTable);
  for (const HostEvidence& host : evidence.hosts) {
    for (const auto& [start, end] : host.stalls) table.WriteRow(start.count(), end.count());
  }
  return table.CloseFile();
}

Result<> WriteRunFile(const RunSetup& setup, const RunEvidence& evidence, const Path& path) {
  using Json = nlohmann::ordered_json;
  Json run = {{"end_us", setup.end_time.count()},
              {"clock_error_us", evidence.clock_error.count()},
              {"checked_listeners", setup.checked_listeners},
              {"mixers", Json::object()},
              {"mixer_capacity", setup.mixer_capacity},
              {"uses_faster_relays", setup.uses_faster_relays},
              {"simulated", evidence.is_simulated},
              {"invalid_reasons", evidence.invalid_reasons},
              {"fault_delays_us", Json::array()},
              {"overloads", Json::array()}};
  for (const auto& [mixer_id, site] : setup.mixer_sites) {
    run["mixers"][fmt::to_string(ToInteger(mixer_id))] = setup.site_cities[ToInteger(site)];
  }
  for (const FiredFault& fault : evidence.faults)
    run["fault_delays_us"].push_back(fault.added_delay.count());
  for (const MixerOverload& overload : evidence.overloads) {
    run["overloads"].push_back({{"mixer_id", overload.mixer_id},
                                {"start_us", overload.start.count()},
                                {"end_us", overload.end.count()}});
  }
  std::ofstream file(path);
  if (!(file << run << std::endl)) return MakeError(path.string() + ": cannot write the file");
  return {};
}

}  // namespace

Result<> WriteRecord(const RunSetup& setup, const RunEvidence& evidence,
                     std::span<const Path> spool_paths, const Path& directory) {
  const RunFacts facts(setup, evidence, {});
  return WriteTrace(*setup.trace, directory)
      .and_then([&] { return ConvertSpools(facts, spool_paths, directory); })
      .and_then([&] { return WriteServerDrops(facts, directory); })
      .and_then([&] { return WriteFrameArrivals(evidence, directory); })
      .and_then([&] { return WriteGatewayRoutes(evidence, directory); })
      .and_then([&] { return WriteHostStalls(evidence, directory); })
      .and_then([&] { return WriteFiredFaults(evidence, directory); })
      .and_then([&] { return WriteRunFile(setup, evidence, directory / kRunFileName); });
}

}  // namespace localemix
