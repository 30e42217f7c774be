#include "workload/scenario.h"

#include <fmt/format.h>

#include "base/text.h"
#include "workload/distributions.h"
#include "workload/open_world.h"

namespace localemix {
namespace {

constexpr size_t kMaxPlayerCount = 10'000'000;
constexpr Duration kMinDuration = 100ms;

constexpr ContinentShares kUsualShares = {30, 30, 22, 9, 6, 3};
// Europe has 58%, and the other continents keep their proportions.
constexpr ContinentShares kPeakShares = {58, 18, 13.2, 5.4, 3.6, 1.8};

struct OpenWorldScenario {
  std::string_view name;
  ContinentShares shares;
  PlazaEvent event;
  bool has_city_loss = false;
  bool has_wifi = false;
  bool has_stampede = false;
  bool has_channels = false;
};

constexpr OpenWorldScenario kOpenWorldScenarios[] = {
    {"world", kUsualShares, PlazaEvent::kNone},
    {.name = "wifi", .shares = kUsualShares, .event = PlazaEvent::kNone, .has_wifi = true},
    {"plaza", kUsualShares, PlazaEvent::kGather},
    {"plaza-dispersal", kUsualShares, PlazaEvent::kGatherAndDisperse},
    {"plaza-point", kUsualShares, PlazaEvent::kGatherOnPoint},
    {"plaza-teleport", kUsualShares, PlazaEvent::kTeleport},
    {"city-loss", kUsualShares, PlazaEvent::kNone, true},
    {"peak", kPeakShares, PlazaEvent::kSmallCrowd, true},
    {.name = "stampede", .shares = kUsualShares, .event = PlazaEvent::kNone, .has_stampede = true},
    {.name = "squads",
     .shares = kUsualShares,
     .event = PlazaEvent::kNone,
     .has_city_loss = true,
     .has_channels = true},
};
constexpr std::string_view kTwoCityName = "sydney-frankfurt";
constexpr std::string_view kRoomsName = "rooms";

// Players who stand in groups. Each is in range of its whole group, and of nobody else.
Trace GenerateGroups(const ScenarioConfig& config, size_t group_size, Random& random) {
  constexpr float kGroupRadius = 15;
  constexpr float kGroupSpacing = 300;
  constexpr size_t kGroupsPerRow = 3200;
  Trace trace{.duration = config.duration};
  for (size_t index = 0; index < config.player_count; ++index) {
    const size_t row = index / group_size / kGroupsPerRow;
    const size_t column = index / group_size % kGroupsPerRow;
    const Vector3 position =
        Vector3{static_cast<float>(column), static_cast<float>(row), 0} * kGroupSpacing +
        DrawOffset(random, kGroupRadius);
    trace.players.push_back({.id = PlayerId{index + 1},
                             .waypoints = {{Duration{}, position, MoveKind::kJoin},
                                           {config.duration, position, MoveKind::kMove}}});
  }
  return trace;
}

Result<Trace> GenerateTwoCities(const ScenarioConfig& config, const LatencyMatrix& matrix) {
  constexpr std::array<std::string_view, 2> kCities = {"Sydney", "Frankfurt"};
  constexpr size_t kGroupSize = 20;
  for (const std::string_view city : kCities) {
    if (!matrix.FindCityIndex(city)) {
      return MakeError(
          fmt::format("scenario {} needs {} in the latency matrix", config.name, city));
    }
  }
  Random random(config.seed);
  Trace trace = GenerateGroups(config, kGroupSize, random);
  for (TracePlayer& player : trace.players) {
    player.city = kCities[ToInteger(player.id) % kCities.size()];
    player.talk_spurts = DrawTalkSpurts(random, {}, config.duration);
    DrawAccessLink(random, player);
  }
  return trace;
}

Result<Trace> GenerateRooms(const ScenarioConfig& config) {
  if (config.room_size == 0 || config.talker_count > config.room_size) {
    return MakeError(
        fmt::format("room size is {}: expected at least 1, and at least the {} talkers",
                    config.room_size, config.talker_count));
  }
  Random random(config.seed);
  Trace trace = GenerateGroups(config, config.room_size, random);
  for (size_t index = 0; index < trace.players.size(); ++index) {
    TracePlayer& player = trace.players[index];
    player.city = config.room_city;
    if (index % config.room_size < config.talker_count)
      player.talk_spurts = {{{}, config.duration}};
  }
  return trace;
}

Result<Trace> GenerateOpenWorldTrace(const ScenarioConfig& config,
                                     const OpenWorldScenario& scenario,
                                     const Population& population) {
  if (!population.HasCities())
    return MakeError("the cities file and the latency matrix have no city in common");
  Trace trace{
      .players = GenerateOpenWorld(config, population,
                                   {scenario.event, scenario.has_stampede, scenario.has_channels}),
      .duration = config.duration};
  if (scenario.has_wifi) {
    Random random(~config.seed);
    for (TracePlayer& player : trace.players) {
      if (random() % 2 == 0) DrawWifiStalls(random, player);
      player.capture_block = DrawCaptureBlock(random);
    }
  }
  if (scenario.has_city_loss) {
    const Duration third = std::chrono::floor<std::chrono::milliseconds>(config.duration / 3);
    trace.faults = {{third, FaultAction::kKill, {FaultTargetKind::kBusiestCity}},
                    {2 * third, FaultAction::kRestart, {FaultTargetKind::kAll}}};
  }
  return trace;
}

}  // namespace

std::vector<std::string> GetScenarioNames() {
  std::vector<std::string> names;
  for (const OpenWorldScenario& scenario : kOpenWorldScenarios) names.emplace_back(scenario.name);
  names.emplace_back(kTwoCityName);
  names.emplace_back(kRoomsName);
  return names;
}

Result<Trace> GenerateScenario(const ScenarioConfig& config, std::span<const City> cities,
                               const LatencyMatrix& matrix) {
  if (config.player_count == 0 || config.player_count > kMaxPlayerCount) {
    return MakeError(
        fmt::format("player count is {}: expected 1 to {}", config.player_count, kMaxPlayerCount));
  }
  if (config.duration < kMinDuration || config.duration > kMaxTraceTime) {
    return MakeError(fmt::format("duration is {:g} s: expected {:g} to {:g}",
                                 ToSeconds(config.duration), ToSeconds(kMinDuration),
                                 ToSeconds(kMaxTraceTime)));
  }
  if (config.name == kTwoCityName) return GenerateTwoCities(config, matrix);
  if (config.name == kRoomsName) return GenerateRooms(config);
  for (const OpenWorldScenario& scenario : kOpenWorldScenarios) {
    if (config.name == scenario.name) {
      return GenerateOpenWorldTrace(config, scenario, Population(cities, matrix, scenario.shares));
    }
  }
  return MakeError(fmt::format("scenario is {}: expected one of {}", QuoteText(config.name),
                               fmt::join(GetScenarioNames(), ", ")));
}

}  // namespace localemix
