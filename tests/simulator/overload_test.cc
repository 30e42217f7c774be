#include <gtest/gtest.h>

#include <set>

#include "loadtest/run_config.h"
#include "tests/simulator/small_world.h"
#include "tests/support/known_issue.h"

namespace localemix {
namespace {

// Every fourth player stands, and teleports once to where another one started.
void AddTeleports(Trace& trace, Duration start, Duration length) {
  const std::vector<TracePlayer> players = trace.players;
  for (size_t index = 0; index < players.size(); index += 4) {
    std::vector<Waypoint>& waypoints = trace.players[index].waypoints;
    const Duration time = start + length * static_cast<int64_t>(index) / std::ssize(players);
    if (waypoints.front().time >= time) continue;
    waypoints = {
        waypoints.front(),
        {time, players[(index + players.size() / 2) % players.size()].waypoints.front().position,
         MoveKind::kTeleport}};
  }
}

LoadTestOptions MakeSlowMixerOptions(size_t player_count, double cost_scale) {
  LoadTestOptions options = MakeSmallWorldOptions(21);
  options.scenario.player_count = player_count;
  options.scenario.duration = 6s;
  options.mixers_per_site = 1;
  options.threads_per_mixer = 1;
  options.cost_scale = cost_scale;
  options.has_cpu_delay = true;
  return options;
}

// Multiplies the cost of all work, so that few players load a mixer. Calibration does not see this.
RunConfig MakeCostlyRunConfig(const LoadTestOptions& options) {
  RunConfig config = MakeRunConfig(options).value();
  config.cost_scale *= options.scenario.name == "rooms" ? 3.5 : 2.5;
  return config;
}

void ExpectNoViolationExcept(const RunReport& report, const std::set<std::string>& excluded_keys) {
  for (const auto& [key, count] : report.at("violations").items())
    EXPECT_TRUE(count == 0 || excluded_keys.contains(key)) << key << FormatSummary(report);
}

TEST(OverloadTest, ClusterRecoversFromAMassJoin) {
  LoadTestOptions options = MakeSlowMixerOptions(800, 27);
  options.scenario.duration = 4s;
  options.sites = {};
  options.mixers_per_site = 3;
  options.threads_per_mixer = 6;
  options.capacity = 60;
  const RunReport report = SimulateRun(MakeRunConfig(options).value());
  EXPECT_TRUE(HasPassed(report)) << FormatSummary(report);
  EXPECT_GE(report.at("delivered_percent"), 99.9);
  EXPECT_LT(report.at("refused_join_percent"), 50);  // Refused players cause no load.
}

TEST(OverloadTest, SlowHostAdmitsOnlyTheCheerThatFits) {
  LoadTestOptions options = MakeSlowMixerOptions(150, 10);
  options.scenario.name = "plaza";
  options.scenario.duration = 10s;
  options.sites = {"Frankfurt"};
  options.capacity = 2000;
  const RunReport report = SimulateRun(MakeRunConfig(options).value());
  EXPECT_TRUE(HasPassed(report)) << FormatSummary(report);
  EXPECT_GE(report.at("delivered_percent"), 99.9);
  EXPECT_LT(report.at("refused_join_percent"), 70);
}

// The only mixer keeps `percent` of its CPU time after it has admitted all players.
RunReport SimulateThrottledCheer(double percent) {
  LoadTestOptions options = MakeSlowMixerOptions(200, 1);
  options.scenario.name = "plaza";
  options.scenario.duration = 10s;
  options.sites = {"Frankfurt"};
  RunConfig config = MakeRunConfig(options).value();
  config.trace.faults = {{.time = 1s,
                          .action = FaultAction::kThrottle,
                          .target = {FaultTargetKind::kBusiestMixer},
                          .percent = percent}};
  return SimulateRun(std::move(config));
}

TEST(OverloadTest, SlowMixerRefusesFarVoicesInsteadOfLosingFrames) {
  double refused_percent = 0;
  // The first share is so near the mixer's demand that any change of timing decides the refusals.
  for (double percent = 34; percent >= 30 && refused_percent <= 1; --percent) {
    const RunReport report = SimulateThrottledCheer(percent);
    EXPECT_TRUE(HasPassed(report)) << FormatSummary(report);
    refused_percent = report.at("refused_percent");
  }
  EXPECT_GT(refused_percent, 1);
}

TEST(CheerKnownIssueTest, ProtectedVoicesOutlastALossOfCpuTime) {
  const RunReport report = SimulateThrottledCheer(20);
  ExpectNoViolationExcept(report, {"excess_loss", "pair_gap"});
  ExpectKnownFailure([&] { EXPECT_TRUE(HasPassed(report)); });
}

TEST(OverloadTest, JoinsReachDistantMixersWhileTheNearOnesAreFull) {
  LoadTestOptions options;
  options.is_simulated = true;
  options.scenario.player_count = 330;
  options.scenario.duration = options.settle_time = 2s;
  options.mixers_per_site = 3;
  options.capacity = 10;
  const RunReport report = SimulateRun(MakeRunConfig(options).value());
  EXPECT_TRUE(HasPassed(report)) << FormatSummary(report);
  EXPECT_EQ(report.at("refused_join_percent"), 0);
}

TEST(OverloadTest, TeleportsActInTimeWhileAHostIsShortOfCpu) {
  for (const double percent : {2, 5, 10}) {
    LoadTestOptions options = MakeSlowMixerOptions(120, 1);
    options.scenario.name = "rooms";
    options.scenario.room_size = 10;
    options.sites = {"Frankfurt"};
    RunConfig config = MakeCostlyRunConfig(options);
    AddTeleports(config.trace, 2s, 800ms);
    config.trace.faults = {{.time = 2s,
                            .action = FaultAction::kThrottle,
                            .target = {FaultTargetKind::kBusiestMixer},
                            .percent = percent},
                           {.time = 2800ms, .action = FaultAction::kResume}};
    const RunReport report = SimulateRun(std::move(config));
    EXPECT_TRUE(HasPassed(report)) << percent << FormatSummary(report);
  }
}

// The configured capacity is far too high, and the host is too fast for a calibrated one.
TEST(OverloadTest, MeasuredCapacityStopsJoins) {
  LoadTestOptions options = MakeSlowMixerOptions(1200, 2);
  options.sites = {"London", "Frankfurt", "Washington"};
  options.capacity = 2000;
  options.scenario.duration = 12s;
  RunConfig config = MakeCostlyRunConfig(options);
  for (TracePlayer& player : config.trace.players) {
    player.waypoints.resize(1);
    player.waypoints.front().time = 7500us * static_cast<int>(ToInteger(player.id));
  }
  const RunReport report = SimulateRun(std::move(config));
  EXPECT_TRUE(HasPassed(report)) << FormatSummary(report);
  EXPECT_GT(report.at("refused_join_percent"), 30);
  EXPECT_LT(report.at("refused_join_percent"), 70);
}

// 500 players join a mixer that carries about 300, and whose configured capacity is far too high.
RunConfig MakeSurgeRunConfig(Duration join_interval) {
  LoadTestOptions options = MakeSlowMixerOptions(500, 2);
  options.sites = {"Frankfurt"};
  options.capacity = 2000;
  options.scenario.duration = 9s;
  RunConfig config = MakeCostlyRunConfig(options);
  for (TracePlayer& player : config.trace.players) {
    player.waypoints.resize(1);
    player.waypoints.front().time = 4s + join_interval * static_cast<int>(ToInteger(player.id));
  }
  return config;
}

TEST(OverloadTest, SurgeOfJoinsDoesNotPrecedeTheMeasuredCapacity) {
  for (const auto& [join_interval, max_refused_percent] : {std::pair(200us, 70), {5000us, 60}}) {
    const RunReport report = SimulateRun(MakeSurgeRunConfig(join_interval));
    // CapacityKnownIssueTest.SurgeIsRefusedOnlyUnderLoad covers this clause.
    for (const RunReport& detail : report.at("violation_details"))
      EXPECT_EQ(detail.at("clause"), "join_refused_without_load") << FormatSummary(report);
    EXPECT_GE(report.at("delivered_percent"), 99.9);
    EXPECT_LT(report.at("refused_join_percent"), max_refused_percent);
  }
}

TEST(CapacityKnownIssueTest, SurgeIsRefusedOnlyUnderLoad) {
  const RunReport slow = SimulateRun(MakeSurgeRunConfig(5000us));
  EXPECT_EQ(slow.at("violations").at("unjustified_notice"), 0);
  const RunReport fast = SimulateRun(MakeSurgeRunConfig(200us));
  ExpectKnownFailure([&] { EXPECT_EQ(fast.at("violations").at("unjustified_notice"), 0); });
}

// The mixers may refuse any number of joins, but must serve the players whom they admit.
TEST(CapacityKnownIssueTest, HostsWithoutCpuTimeCauseNoLongGap) {
  LoadTestOptions options = MakeSlowMixerOptions(40, 1);
  options.mixers_per_site = 2;
  std::vector<RunReport> reports;
  for (; reports.size() < 18; ++options.scenario.seed) {
    RunConfig config = MakeRunConfig(options).value();
    config.cost_scale *= 400;  // Calibration does not see this.
    reports.push_back(SimulateRun(std::move(config)));
    for (const char* key : {"duplicate_emitter", "epoch_regression", "out_of_range"})
      EXPECT_EQ(reports.back().at("violations").at(key), 0) << key;
  }
  ExpectKnownFailure([&] {
    for (const RunReport& report : reports) {
      EXPECT_EQ(report.at("violations").at("gap_over_2s"), 0);
      EXPECT_LE(report.at("failover_count"), options.scenario.player_count);
    }
  });
}

TEST(CapacityKnownIssueTest, SilentJoinsRespectTheTrueCapacityBelowAConfiguredOne) {
  LoadTestOptions options = MakeSlowMixerOptions(200, 2);
  options.scenario.name = "plaza";
  options.scenario.duration = 8s;
  options.sites = {"Frankfurt"};
  options.capacity = 2000;
  const RunReport report = SimulateRun(MakeCostlyRunConfig(options));
  ExpectKnownFailure([&] {
    EXPECT_EQ(report.at("violations").at("excess_loss"), 0) << report.at("unexcused_loss_percent");
  });
}

// The mixer's standbys keep it 40% busy, and more listeners return than it can reserve at once.
TEST(OverloadTest, ListenersReturnToAMixerThatRestartsUnderLoad) {
  LoadTestOptions options = MakeSlowMixerOptions(220, 6);
  options.scenario.duration = 12s;
  options.scenario.seed = 1;
  RunConfig config = MakeRunConfig(options).value();
  config.trace.faults = {
      {.time = 1s, .action = FaultAction::kKill, .target = {FaultTargetKind::kBusiestMixer}},
      {.time = 4s, .action = FaultAction::kRestart}};
  const RunReport report = SimulateRun(std::move(config));
  EXPECT_TRUE(HasPassed(report)) << FormatSummary(report);
  EXPECT_GE(report.at("handover_count"), 0.75 * report.at("failover_count").get<double>());
}

TEST(OverloadTest, PlayersWhoJoinInSilenceKeepTheirAudioOnceTheyTalk) {
  const RunReport report = SimulateRun(MakeRunConfig(MakeSlowMixerOptions(450, 10)).value());
  EXPECT_TRUE(HasPassed(report)) << FormatSummary(report);
  EXPECT_GE(report.at("delivered_percent"), 99.9);
  EXPECT_LT(report.at("refused_join_percent"), 60);
}

// Loss is excused for only 2 s after the fault.
TEST(OverloadTest, ListenersLeaveAHostThatStaysShortOfCpu) {
  for (const double percent : {5, 8, 12}) {
    RunConfig config = MakeCostlyRunConfig(MakeSlowMixerOptions(100, 1));
    config.trace.faults = {{.time = 1s,
                            .action = FaultAction::kThrottle,
                            .target = {FaultTargetKind::kBusiestMixer},
                            .percent = percent}};
    const RunReport report = SimulateRun(std::move(config));
    EXPECT_TRUE(HasPassed(report)) << percent << FormatSummary(report);
  }
}

// The mixer has no standby. Loss is excused for only 2 s after the recovery.
TEST(OverloadTest, NoFrameIsLostOnceTheShortageHasEnded) {
  LoadTestOptions options = MakeSlowMixerOptions(120, 1);
  options.scenario.name = "rooms";
  options.scenario.room_size = 10;
  options.scenario.duration = 9s;
  options.sites = {"Frankfurt"};
  RunConfig config = MakeCostlyRunConfig(options);
  config.trace.faults = {{.time = 1s,
                          .action = FaultAction::kThrottle,
                          .target = {FaultTargetKind::kBusiestMixer},
                          .percent = 30},
                         {.time = 3s, .action = FaultAction::kResume}};
  const RunReport report = SimulateRun(std::move(config));
  EXPECT_LT(report.at("delivered_percent"), 99);
  EXPECT_EQ(report.at("unexcused_loss_percent"), 0);
  EXPECT_TRUE(HasPassed(report)) << FormatSummary(report);
}

// A refusal that lasts 2 s while a mixer has room is a violation.
TEST(OverloadTest, RefusedPlayersAreAdmittedOnceOthersHaveLeft) {
  LoadTestOptions options = MakeSlowMixerOptions(240, 1);
  options.scenario.duration = 9s;
  options.capacity = 25;
  RunConfig config = MakeCostlyRunConfig(options);
  for (TracePlayer& player : config.trace.players) {
    const Waypoint join = player.waypoints.front();
    if (ToInteger(player.id) % 4 != 0 && join.time < 3s)
      player.waypoints = {join, {3s, join.position, MoveKind::kLeave}};
  }
  const RunReport report = SimulateRun(std::move(config));
  EXPECT_GT(report.at("refused_join_percent"), 30);
  EXPECT_TRUE(HasPassed(report)) << FormatSummary(report);
}

// The parameter is the offered joins, as a multiple of those that fit without one site.
class JoinSurgeTest : public testing::TestWithParam<double> {};

TEST_P(JoinSurgeTest, AdmittedPlayersKeepEveryPromiseThroughALostSite) {
  constexpr size_t kCapacity = 25;
  constexpr double kFittingCount = 4 * kCapacity;
  LoadTestOptions options =
      MakeSlowMixerOptions(static_cast<size_t>(GetParam() * kFittingCount), 3);
  options.scenario.name = "city-loss";
  options.capacity = kCapacity;
  RunConfig config = MakeCostlyRunConfig(options);
  config.trace.faults.resize(1);
  AddTeleports(config.trace, 1s, 3s);
  const RunReport report = SimulateRun(std::move(config));
  EXPECT_TRUE(HasPassed(report)) << FormatSummary(report);
  const double admitted_share = 1 - report.at("refused_join_percent").get<double>() / 100;
  EXPECT_NEAR(admitted_share * GetParam(), 1, 0.1);
}

INSTANTIATE_TEST_SUITE_P(Loads, JoinSurgeTest, testing::Values(1.5, 3, 10));

}  // namespace
}  // namespace localemix
