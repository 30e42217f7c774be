// What the leader tells an operator, compared with the checker's ground truth.

#include <gmock/gmock.h>

#include "controller/controller.h"
#include "controller/telemetry/capacity_advice.h"
#include "controller/telemetry/telemetry_service.h"
#include "loadtest/run_config.h"
#include "tests/simulator/small_world.h"
#include "tests/testbed/small_plan.h"

namespace localemix {
namespace {

TEST(MeasuredMissTest, FollowsTheCheckerOnThrottledMixers) {
  static constexpr Duration kDuration = 45s;
  LoadTestOptions options = MakeSmallWorldOptions(1);
  options.scenario.player_count = 200;
  options.scenario.duration = kDuration;
  RunConfig config = MakeRunConfig(options).value();
  config.trace.faults = {
      {.action = FaultAction::kThrottle, .target = {FaultTargetKind::kAllMixers}, .percent = 20}};
  MeasuredQuality quality;
  const RunReport report =
      SimulateRun(std::move(config), 1, [&](Duration time, Controller& leader) {
        if (time <= kDuration) quality = leader.GetTelemetry().GetQuality().GetSnapshot().total;
      });
  const double expected_percent = report.at("pair_miss_percent");
  const double tolerance = std::max(2.0, expected_percent / 5);
  EXPECT_GT(expected_percent, tolerance);
  EXPECT_NEAR(100 * quality.GetMissRatio(), expected_percent, tolerance);
  EXPECT_NEAR(100 * quality.GetRatio(quality.overhead_weight),
              report.at("pair_miss_percent_by_cause").value("overhead", 0.0), tolerance);
}

// Three sites are 130 ms apart, so only a listener's own can mix it in time. Each starts with 24
// players and two mixers. Then 30 join in site A, while 14 leave each of the others.
class RegionalShiftTest : public testing::Test {
 protected:
  static constexpr uint32_t kPoolSize = 6;
  static constexpr Duration kMixerStartTime = 1s;

  RegionalShiftTest() {
    for (const auto& [city, other_city] : {std::pair(0, 1), {0, 2}, {1, 2}})
      config_.matrix.SetDelay(city, other_city, 130ms);
    config_.settle_time = 4s;
    config_.cluster.engine.codec = Codec::kTagged;
    config_.cluster.mixers_per_site = kPoolSize;
    config_.cluster.capacity = 20;
    config_.trace = {.duration = 36s};
    for (int group = 0; group < 12; ++group) {
      AddGroup("A", 0s, std::nullopt);
      for (const char* city : {"B", "C"})
        AddGroup(city, 0s, group < 7 ? std::optional(4s + group * 4s) : std::nullopt);
    }
    for (int group = 1; group <= 15; ++group) AddGroup("A", group * 2s, std::nullopt);
  }

  void AddGroup(const std::string& city, Duration join_time, std::optional<Duration> leave_time) {
    std::vector<TracePlayer>& players = config_.trace.players;
    const Vector3 position{200.0F * static_cast<float>(players.size()), 0, 0};
    for (int index = 0; index < 2; ++index) {
      TracePlayer& player =
          players.emplace_back(TracePlayer{.id = PlayerId{players.size() + 1},
                                           .city = city,
                                           .access_delay = 1ms,
                                           .waypoints = {{join_time, position, MoveKind::kJoin}}});
      if (leave_time) player.waypoints.push_back({*leave_time, position, MoveKind::kLeave});
      for (Duration time = index * 4s; time < config_.trace.duration; time += 8s)
        player.talk_spurts.push_back({time, time + 1500ms});
    }
  }

  // The mixers of the pool beyond `counts` are drained.
  static void SetMixerCounts(Controller& leader, const std::array<uint32_t, 3>& counts) {
    for (const Member& member : leader.GetMap().GetMembers()) {
      if (member.role != MemberRole::kMixer) continue;
      const bool is_needed =
          (ToInteger(member.id) - 1) % kPoolSize < counts[ToInteger(member.site)];
      const MemberState state = is_needed ? MemberState::kActive : MemberState::kDraining;
      if (member.state != state)
        leader.SubmitCommand(SetMemberState{member.id, state}, [](const CommandResult&) {});
    }
  }

  // Returns the report of a run in which an autoscaler follows the advice, if `is_scaling`.
  RunReport SimulateShift(bool is_scaling) {
    std::map<Duration, std::array<uint32_t, 3>> orders;  // By the time at which they take effect.
    return SimulateRun(config_, 1, [&](Duration time, Controller& leader) {
      while (!orders.empty() && orders.begin()->first <= time)
        counts_ = orders.extract(orders.begin()).mapped();
      SetMixerCounts(leader, counts_);
      if (!is_scaling || time < 0s || time > config_.trace.duration) return;
      const auto order = std::make_shared<std::array<uint32_t, 3>>();
      leader.QueryListeners(
          [order, mixers = leader.GetStatus().mixers,
           refused_counts = leader.GetTelemetry().GetRefusedCounts()](const LocaleMap& map,
                                                                      const ListenerTable& table) {
            std::ranges::transform(AdviseCapacity(map, mixers, table.GetInput(), refused_counts),
                                   order->begin(), &SiteAdvice::recommended_mixer_count);
          },
          [&orders, order, time](Duration /*elapsed*/) {
            orders[time + kMixerStartTime] = *order;
          });
    });
  }

  RunConfig config_ = MakeSmallConfig({});
  std::array<uint32_t, 3> counts_ = {2, 2, 2};
};

TEST_F(RegionalShiftTest, FollowingTheAdviceKeepsMissesNearTheLimit) {
  const RunReport report = SimulateShift(true);
  EXPECT_TRUE(HasPassed(report)) << FormatSummary(report);
  EXPECT_LE(report.at("pair_miss_percent"), report.at("pair_miss_limit_percent").get<double>() + 1);
  EXPECT_EQ(report.at("refused_join_percent"), 0);
  EXPECT_EQ(counts_[0], 6);
  EXPECT_LE(counts_[1] + counts_[2], 5);
}

TEST_F(RegionalShiftTest, AFixedClusterMissesTheBudget) {
  const RunReport report = SimulateShift(false);
  EXPECT_GT(report.at("pair_miss_percent"), report.at("pair_miss_limit_percent").get<double>() + 5);
}

}  // namespace
}  // namespace localemix
