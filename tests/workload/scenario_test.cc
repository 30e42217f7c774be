#include "workload/scenario.h"

#include <gmock/gmock.h>

#include "tests/support/temporary_directory.h"
#include "workload/latency_model.h"
#include "workload/trace_lookup.h"

namespace localemix {
namespace {

Result<Trace> GenerateTrace(const ScenarioConfig& config) {
  static const LatencyMatrix matrix = BuildModelMatrix();
  return GenerateScenario(config, GetModelCities(), matrix);
}

template <typename Predicate>
ptrdiff_t CountOnlinePlayers(const Trace& trace, Duration time, const Predicate& predicate) {
  return std::count_if(trace.players.begin(), trace.players.end(), [&](const TracePlayer& player) {
    return IsOnline(player, time) && predicate(player, time);
  });
}

ptrdiff_t CountAudibleVoices(const Trace& trace, const TracePlayer& listener, Duration time) {
  const Vector3 position = FindPosition(listener, time).value();
  return CountOnlinePlayers(trace, time, [&](const TracePlayer& speaker, Duration) {
    return speaker.id != listener.id && IsTalking(speaker, time) &&
           GetLength(*FindPosition(speaker, time) - position) <= 40;
  });
}

bool IsInPlaza(const TracePlayer& player, Duration time) {
  return GetLength(*FindPosition(player, time)) < 60;
}

TEST(ScenarioTest, IsReproducibleAndSurvivesItsFiles) {
  for (const std::string& name : GetScenarioNames()) {
    const Trace trace = GenerateTrace({.name = name, .player_count = 300}).value();
    EXPECT_TRUE(GenerateTrace({.name = name, .player_count = 300}) == trace) << name;
    EXPECT_FALSE(GenerateTrace({.name = name, .player_count = 300, .seed = 2}) == trace) << name;
    const TemporaryDirectory directory;
    ASSERT_TRUE(WriteTrace(trace, directory.GetPath()));
    EXPECT_TRUE(ReadTrace(directory.GetPath()) == trace) << name;
  }
}

TEST(ScenarioTest, SquadsHaveTheStatedSharesOfTargetsAndAStage) {
  const Trace trace = GenerateTrace({.name = "squads", .player_count = 3000}).value();
  double spurt_count = 0;
  double channel_count = 0;
  double whisper_count = 0;
  size_t audience_size = 0;
  for (const TracePlayer& player : trace.players) {
    audience_size += std::ranges::count_if(player.roles[0].channels, &TraceMembership::is_stage);
    for (const TalkSpurt& spurt : player.talk_spurts) {
      const TraceTargets& targets = FindChange(player.targets, spurt.start);
      ++spurt_count;
      channel_count += targets.channel_ids.empty() ? 0 : 1;
      whisper_count += targets.range > 0 && targets.range < 40 ? 1 : 0;
    }
  }
  EXPECT_NEAR(channel_count / spurt_count, 0.3, 0.02);
  EXPECT_NEAR(whisper_count / spurt_count, 0.1, 0.02);
  EXPECT_NEAR(audience_size, 65, 10);
  EXPECT_EQ(trace.faults.size(), 2U);
}

TEST(ScenarioTest, WifiIsWorldWithStallsForHalfOfThePlayersAndVariedBlocks) {
  Trace trace = GenerateTrace({.name = "wifi"}).value();
  size_t stalling_count = 0;
  std::set<Duration> blocks;
  for (TracePlayer& player : trace.players) {
    stalling_count += std::exchange(player.stall, {}) > 0s ? 1 : 0;
    blocks.insert(std::exchange(player.capture_block, {}));
    player.stall_period = {};
  }
  EXPECT_NEAR(stalling_count, 510, 50);
  EXPECT_GT(blocks.size(), 4U);
  EXPECT_TRUE(GenerateTrace({}) == trace);
}

TEST(ScenarioTest, WorldHasItsSpeechChurnAndSpeeds) {
  const Trace trace = GenerateTrace({.player_count = 10'000}).value();
  EXPECT_EQ(CountOnlinePlayers(trace, 30s, IsOnline), 10'000);
  EXPECT_NEAR(trace.players.size(), 10'200, 50);
  EXPECT_NEAR(CountOnlinePlayers(trace, 30s, IsTalking), 1000, 100);
  const auto is_too_fast = [](const TracePlayer& player, Duration) {
    return GetSpeedLimit(player) > 15.5F;
  };
  EXPECT_EQ(CountOnlinePlayers(trace, 30s, is_too_fast), 0);
  const auto is_hearing_sample = [&](const TracePlayer& player, Duration time) {
    return ToInteger(player.id) % 25 == 0 && CountAudibleVoices(trace, player, time) > 0;
  };
  EXPECT_NEAR(CountOnlinePlayers(trace, 30s, is_hearing_sample) / 400.0, 0.42, 0.07);
}

TEST(ScenarioTest, PlazaFillsCheersAndEmpties) {
  const Trace trace = GenerateTrace({.name = "plaza-dispersal", .player_count = 1000}).value();
  EXPECT_LT(CountOnlinePlayers(trace, 0s, IsInPlaza), 50);
  EXPECT_EQ(CountOnlinePlayers(trace, 21s, IsInPlaza), 1000);
  EXPECT_NEAR(CountOnlinePlayers(trace, 31s, IsTalking), 700, 50);
  EXPECT_LT(CountOnlinePlayers(trace, 55s, IsInPlaza), 50);
}

TEST(ScenarioTest, PlazaTeleportMovesAllPlayersAtOnce) {
  const Trace trace = GenerateTrace({.name = "plaza-teleport", .player_count = 1000}).value();
  EXPECT_LT(CountOnlinePlayers(trace, 10s, IsInPlaza), 50);
  EXPECT_EQ(CountOnlinePlayers(trace, 10001ms, IsInPlaza), 1000);
}

TEST(ScenarioTest, PlazaPointEndsOnOnePoint) {
  const Trace trace = GenerateTrace({.name = "plaza-point", .player_count = 100}).value();
  const auto is_at_origin = [](const TracePlayer& player, Duration time) {
    return FindPosition(player, time) == Vector3{};
  };
  EXPECT_EQ(CountOnlinePlayers(trace, 21s, is_at_origin), 100);
}

TEST(ScenarioTest, RoomsHearOnlyTheirOwnTalkers) {
  const Trace trace =
      GenerateTrace({.name = "rooms", .player_count = 40, .room_size = 10, .talker_count = 2})
          .value();
  for (const TracePlayer& player : trace.players) {
    EXPECT_EQ(CountAudibleVoices(trace, player, 5s), IsTalking(player, 5s) ? 1 : 2);
  }
}

TEST(ScenarioTest, RejectsBadArguments) {
  EXPECT_FALSE(GenerateTrace({.name = "ocean"}));
  EXPECT_FALSE(GenerateTrace({.player_count = 0}));
  EXPECT_FALSE(GenerateTrace({.name = "rooms", .room_size = 2, .talker_count = 3}));
  EXPECT_FALSE(GenerateScenario({}, GetModelCities(), LatencyMatrix({"Atlantis"})));
}

TEST(ScenarioTest, HalfOfAStampedeJoinsAThirdOfTheWayIn) {
  const Trace trace = GenerateTrace({.name = "stampede"}).value();
  EXPECT_NEAR(CountOnlinePlayers(trace, 19999ms, IsOnline), 500, 3);
  EXPECT_NEAR(CountOnlinePlayers(trace, 20625ms, IsOnline), 750, 50);
  EXPECT_EQ(CountOnlinePlayers(trace, 21250ms, IsOnline), 1000);
}

}  // namespace
}  // namespace localemix
