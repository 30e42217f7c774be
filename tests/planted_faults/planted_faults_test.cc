// Runs load tests on the programs of programs/, and expects the checker to catch each fault.

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <set>

#include "checker/thresholds.h"
#include "checker/violation_log.h"
#include "tests/support/program_fixture.h"
#include "tests/support/spinning_cores.h"
#include "workload/trace.h"

namespace localemix {
namespace {

using Json = nlohmann::json;
using testing::Contains;

struct PlantedFault {
  std::string name;
  std::string expected_clause;  // "violation/clause".
  bool needs_failover = false;
  bool needs_roles = false;
};

std::vector<PlantedFault> ListPlantedFaults() {
  return {
      {.name = "extends_lease",
       .expected_clause = "duplicate_emitter/stale_token",
       .needs_failover = true},
      {"drops_all_voice", "gap_over_2s/no_required_frame"},
      {"extends_range", "out_of_range/distance"},
      {"ignores_mutes", "out_of_range/inaudible_speaker"},
      {"ignores_blocks", "out_of_range/inaudible_speaker"},
      {"ignores_instances", "out_of_range/inaudible_speaker"},
      {"hides_loss", "unexplained_omission/steady_state"},
      {"drops_bursts", "pair_gap/consecutive_frames"},
      {"drops_one_in_500", "excess_loss/unexcused_frames"},
      {"names_unheard_player", "disclosed_speaker/unheard_player"},
      {"silences_samples", "wrong_samples/fingerprint"},
      {"uses_wrong_curve", "wrong_samples/gain"},
      {"plays_mix_twice", "out_of_order/mix"},
      {"plays_old_audio", "out_of_order/old_frame"},
      {"hides_delay", "unreported_pair/no_notice"},
      {"reports_false_loss", "unjustified_notice/covered_share"},
      {"refuses_joins", "unjustified_notice/join_refused_without_load"},
      {"stops_applying_deltas", "epoch_regression/served_old_map"},
      {"loses_sanctions", "lost_change/missing_value"},
      {.name = "ignores_whispers", .expected_clause = "out_of_range/distance", .needs_roles = true},
      {.name = "ignores_masks",
       .expected_clause = "out_of_range/inaudible_speaker",
       .needs_roles = true},
      {.name = "ignores_loudness", .expected_clause = "wrong_samples/gain", .needs_roles = true},
      {.name = "mixes_channel_frames",
       .expected_clause = "out_of_range/channel_only_frame",
       .needs_roles = true},
      {.name = "admits_all_to_channel",
       .expected_clause = "channel_leak/non_member",
       .needs_roles = true},
      {.name = "hides_channel_loss",
       .expected_clause = "channel_omission/steady_state",
       .needs_roles = true}};
}

// Players stand on a line of 46 m, and talk with short pauses. The last one is over budget.
Trace MakeTrace(bool has_failover) {
  constexpr uint64_t kPlayerCount = 24;
  Trace trace{.duration = 8s};
  for (uint64_t id = 1; id <= kPlayerCount; ++id) {
    TracePlayer& player = trace.players.emplace_back();
    player.id = PlayerId{id};
    player.city = id == kPlayerCount ? "Sydney" : "London";
    player.waypoints = {{0s, {1.99F * id, 0, 0}, MoveKind::kJoin}};
    for (Duration end = 2s; end <= trace.duration; end += 2s)
      player.talk_spurts.push_back({end - 1980ms, end});
  }
  // Even without a delay this is a fault run, which has mutes, blocks and two instances.
  trace.faults = {{4s, FaultAction::kHeal, {FaultTargetKind::kAll}}};
  // Listeners fail over from a mixer that keeps running.
  if (has_failover)
    trace.faults = {{2s, FaultAction::kDelay, {FaultTargetKind::kBusiestMixer}, 1s}};
  return trace;
}

// The first two players talk in a channel, the third whispers, the fourth is dead, and the fifth
// loud.
void AddRoles(Trace& trace) {
  for (const size_t index : {0, 1}) {
    trace.players[index].roles = {{.channels = {{.channel_id = 1, .may_speak = true}}}};
    trace.players[index].targets = {{0s, 0, {1}}};
  }
  trace.players[2].targets = {{0s, 5}};
  trace.players[3].roles = {{.speak_mask = 2, .hear_mask = 3}};
  trace.players[4].roles = {{.reference_distance = 10}};
}

std::vector<std::string> ListClauses(const Json& report) {
  std::vector<std::string> clauses;
  for (const Json& details : report.at("violation_details")) {
    clauses.push_back(details.at("violation").get<std::string>() + "/" +
                      details.at("clause").get<std::string>());
  }
  return clauses;
}

// The checker excuses loss and notices during a host stall, so such a run cannot show a miss.
bool IsInconclusive(const Json& report, const PlantedFault& fault) {
  const std::set<std::string> excusable_names = {
      "drops_bursts", "drops_one_in_500", "plays_old_audio", "reports_false_loss", "hides_loss"};
  return excusable_names.contains(fault.name) &&
         std::ranges::count(ListClauses(report), fault.expected_clause) == 0 &&
         report.value("host_stall_max_ms", 0.0) > ToMilliseconds(thresholds::kMaxIgnoredHostStall);
}

class PlantedFaultsTest : public ProgramFixture {
 protected:
  RunningProgram StartRun(const PlantedFault& fault, std::string_view options) {
    Trace trace = MakeTrace(fault.needs_failover);
    if (fault.needs_roles) AddRoles(trace);
    EXPECT_TRUE(WriteTrace(trace, GetPath(fault.name)));
    return StartCommand(fmt::format(
        "LOCALEMIX_PLANTED_FAULT={0} '{1}' --trace {0} --report {0}/report.json --sites London "
        "--mixers-per-site 2 --settle-seconds 2 --load-threads 1 {2}",
        fault.name, GetSiblingProgram("faulty/localemix-loadtest").string(), options));
  }

  Json WaitForReport(const RunningProgram& run, const PlantedFault& fault) const {
    EXPECT_TRUE(run.process.WaitForExit(2min));
    const Result<std::string> text = ReadFile(GetPath(fault.name) / "report.json");
    EXPECT_TRUE(text) << run.ReadOutput();
    return Json::parse(text.value_or(R"({"violation_details": []})"));
  }

  void ExpectEveryFaultCaught(std::string_view options) {
    constexpr size_t kConcurrentRunCount = 7;
    constexpr int kMaxRunCount = 4;
    const std::vector<PlantedFault> faults = ListPlantedFaults();
    std::vector<RunningProgram> runs;
    for (size_t index = 0; index < faults.size(); ++index) {
      while (runs.size() < std::min(index + kConcurrentRunCount, faults.size()))
        runs.push_back(StartRun(faults[runs.size()], options));
      const PlantedFault& fault = faults[index];
      Json report = WaitForReport(runs[index], fault);
      for (int run_count = 1; run_count < kMaxRunCount && IsInconclusive(report, fault);
           ++run_count) {
        fmt::print("{}: inconclusive after a host stall of {} ms\n", fault.name,
                   report.at("host_stall_max_ms").dump());
        std::filesystem::remove_all(GetPath(fault.name));
        report = WaitForReport(StartRun(fault, options), fault);
      }
      EXPECT_THAT(ListClauses(report), Contains(fault.expected_clause))
          << fault.name << ", during host stalls: " << report.value("during_host_stalls", Json());
    }
  }
};

TEST_F(PlantedFaultsTest, CoverEveryViolation) {
  for (const std::string name : kViolationNames) {
    EXPECT_THAT(ListPlantedFaults(), Contains(testing::Field(&PlantedFault::expected_clause,
                                                             testing::StartsWith(name + "/"))));
  }
}

TEST_F(PlantedFaultsTest, RunsWithoutAFaultPass) {
  for (const bool needs_failover : {false, true})
    StartRun({.name = "none", .needs_failover = needs_failover}, "--simulate").ExpectExit(0);
  StartRun({.name = "none", .needs_roles = true}, "--simulate").ExpectExit(0);
}

TEST_F(PlantedFaultsTest, AreCaughtInSimulation) { ExpectEveryFaultCaught("--simulate"); }

TEST_F(PlantedFaultsTest, AreCaughtOnRealProcesses) {
  const SpinningCores cores(4);
  ExpectEveryFaultCaught("");
}

TEST_F(PlantedFaultsTest, RecheckAgreesWithOnlineCheck) {
  for (const std::string name :
       {"drops_bursts", "hides_loss", "names_unheard_player", "refuses_joins",
        "stops_applying_deltas", "hides_channel_loss", "admits_all_to_channel"}) {
    const PlantedFault fault{.name = name,
                             .needs_roles = name.find("channel") != std::string::npos};
    const Json report = WaitForReport(
        StartRun(fault, "--simulate --access-loss 0.02 --record " + name + "/record"), fault);
    StartCommand(fmt::format("sh -c 'localemix-recheck {0}/record > {0}/recheck.json'", name))
        .ExpectExit(1);
    const Json recheck = Json::parse(ReadFile(GetPath(name) / "recheck.json").value());
    for (const char* key : {"violations", "absent_frames_by_excuse", "glitch_count",
                            "notice_covered_percent", "pair_miss_percent", "refused_join_percent"})
      EXPECT_EQ(recheck.at(key), report.at(key)) << name << ": " << key;
  }
}

}  // namespace
}  // namespace localemix
