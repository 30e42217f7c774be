#include "testbed/random_conditions.h"

#include "testbed/random_faults.h"
#include "workload/distributions.h"
#include "workload/trace_lookup.h"

namespace localemix {
namespace {

constexpr Duration kMaxAccessDelay = 320ms;  // A geostationary satellite.
constexpr Duration kMaxJitter = 70ms;
constexpr double kMaxLossPercent = 6;
constexpr double kMaxBadLinkShare = 0.3;
constexpr double kMinVehicleSpeed = 15;  // Metres per second.
constexpr double kMaxVehicleSpeed = 80;
constexpr size_t kMaxGroupSize = 8;
constexpr float kGroupRadius = 5;            // Metres.
constexpr float kMaxBystanderDistance = 45;  // Slightly beyond the default hearing range.
constexpr Duration kTraceTimePerEvent = 4s;
constexpr double kMaxCostFactor = 3;

enum class GroupAction : uint8_t { kDrive, kTeleport, kLogIn };
constexpr std::array kGroupActions = {GroupAction::kDrive, GroupAction::kTeleport,
                                      GroupAction::kLogIn};

// A group reaches `position` at `time`.
struct GroupEvent {
  GroupAction action{};
  Duration time{};
  Vector3 position;
  Vector3 velocity;  // For kDrive.
};

void DegradeAccessLinks(Random& random, Trace& trace) {
  const double share = DrawUniform(random, 0, kMaxBadLinkShare);
  for (TracePlayer& player : trace.players) {
    if (random.DrawFraction() < share)
      player.access_delay = DrawLogUniformDuration(random, 10ms, kMaxAccessDelay);
    if (random.DrawFraction() < share)
      player.jitter = DrawLogUniformDuration(random, 2ms, kMaxJitter);
    if (random.DrawFraction() < share)
      player.loss_percent = std::round(DrawUniform(random, 0, kMaxLossPercent) * 10) / 10;
  }
}

void AddSpeechAround(Random& random, Duration time, Duration end_time, TracePlayer& player) {
  const Duration start = time - DrawUniformDuration(random, 200ms, 1500ms);
  const Duration end = time + DrawUniformDuration(random, 200ms, 3500ms);
  player.talk_spurts.push_back({std::max(start, Duration{}), std::min(end, end_time)});
  MergeTalkSpurts(player.talk_spurts);
}

void RoutePlayer(Random& random, const GroupEvent& event, Duration end_time, TracePlayer& player) {
  const Vector3 position = event.position + DrawOffset(random, kGroupRadius);
  const std::optional<Vector3> origin = FindPosition(player, event.time);
  if (event.action == GroupAction::kDrive) {
    // The vehicle starts and stops abruptly.
    const Duration start = std::max<Duration>(event.time - kTraceTimePerEvent, 0s);
    const Duration end = std::min(event.time + kTraceTimePerEvent, end_time);
    const auto get_position = [&](Duration time) {
      return position + event.velocity * ToSeconds(time - event.time);
    };
    player.waypoints = {{0s, get_position(start), MoveKind::kJoin},
                        {start, get_position(start), MoveKind::kMove},
                        {end, get_position(end), MoveKind::kMove}};
  } else if (event.action == GroupAction::kTeleport && origin) {
    std::erase_if(player.waypoints,
                  [&](const Waypoint& waypoint) { return waypoint.time > event.time; });
    player.waypoints.push_back({event.time, *origin, MoveKind::kMove});
    player.waypoints.push_back({event.time, position, MoveKind::kTeleport});
  } else {
    player.waypoints = {{event.time, position, MoveKind::kJoin}};
  }
}

// Each event brings a group to a bystander, while all of them talk. No player is in two events.
void AddGroupEvents(Random& random, Trace& trace) {
  std::vector<TracePlayer*> unused_players;
  for (TracePlayer& player : trace.players) unused_players.push_back(&player);
  const auto take_player = [&]() -> TracePlayer& {
    TracePlayer* player =
        std::exchange(unused_players[random() % unused_players.size()], unused_players.back());
    unused_players.pop_back();
    return *player;
  };
  for (auto count = trace.duration / kTraceTimePerEvent; count > 0 && unused_players.size() > 1;
       --count) {
    TracePlayer& bystander = take_player();
    GroupEvent event{.action = DrawElement(random, kGroupActions),
                     .time = DrawUniformDuration(random, 1s, trace.duration - 2s)};
    event.position = FindPosition(bystander, event.time).value_or(Vector3{}) +
                     DrawOffset(random, kMaxBystanderDistance);
    const auto speed = static_cast<float>(DrawUniform(random, kMinVehicleSpeed, kMaxVehicleSpeed));
    event.velocity = DrawDirection(random) * speed;
    AddSpeechAround(random, event.time, trace.duration, bystander);
    for (size_t size = std::min(1 + random() % kMaxGroupSize, unused_players.size()); size > 0;
         --size) {
      TracePlayer& player = take_player();
      RoutePlayer(random, event, trace.duration, player);
      AddSpeechAround(random, event.time, trace.duration, player);
    }
  }
}

}  // namespace

void AddRandomConditions(RunConfig& config) {
  Random random(HashInteger(~config.seed));
  DegradeAccessLinks(random, config.trace);
  AddGroupEvents(random, config.trace);
  AddRandomFaults(random(), config.cluster, config.trace);
  AddRandomThrottles(random(), config.cluster, config.trace);
  AddSecondLogins(random(), config.trace);
  config.has_second_logins = true;
  config.has_cpu_delay = true;
  config.cost_scale *= DrawUniform(random, 1, kMaxCostFactor);
}

}  // namespace localemix
