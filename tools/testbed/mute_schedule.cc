#include "testbed/mute_schedule.h"

#include "workload/distributions.h"
#include "workload/trace_lookup.h"

namespace localemix {
namespace {

constexpr size_t kSecondInstanceStride = 8;
constexpr size_t kSpurtsPerMute = 4;
constexpr size_t kMaxMuteCount = 200;

bool IsInOneSession(const TracePlayer& player, const MuteInterval& mute) {
  return std::ranges::any_of(GetSessions(player), [&](const TraceSession& session) {
    return session.join_time < mute.start && mute.end < session.leave_time;
  });
}

// Returns a listener who hears `speaker` at `mute.start`. No player or pair gets a second interval.
std::optional<PlayerId> FindListener(const RunSetup& setup, const MuteSchedule& schedule,
                                     const TracePlayer& speaker, const MuteInterval& mute) {
  const std::optional<Vector3> speaker_position = FindPosition(speaker, mute.start);
  if (!speaker_position) return std::nullopt;
  for (const PlayerId id : setup.checked_listeners) {
    const TracePlayer& listener = setup.trace->players[*FindPlayerIndex(*setup.trace, id)];
    const std::optional<Vector3> position = FindPosition(listener, mute.start);
    if (position && GetLength(*position - *speaker_position) < setup.world.hearing_range &&
        setup.CanHear(id, speaker.id) && IsInOneSession(listener, mute) && !schedule.contains(id) &&
        !(schedule.contains(speaker.id) && schedule.at(speaker.id).target_id == id)) {
      return id;
    }
  }
  return std::nullopt;
}

}  // namespace

void AssignInstances(RunSetup& setup) {
  const std::vector<TracePlayer>& players = setup.trace->players;
  for (size_t index = kSecondInstanceStride - 1; index < players.size();
       index += kSecondInstanceStride) {
    setup.instances[players[index].id] = InstanceId{1};
  }
}

MuteSchedule ScheduleMutes(uint64_t seed, RunSetup& setup) {
  std::vector<std::pair<const TracePlayer*, TalkSpurt>> spurts;
  for (const TracePlayer& player : setup.trace->players) {
    for (const TalkSpurt& spurt : player.talk_spurts) spurts.emplace_back(&player, spurt);
  }
  Random random(HashInteger(seed));
  MuteSchedule schedule;
  for (size_t count = std::min(spurts.size() / kSpurtsPerMute, kMaxMuteCount); count > 0; --count) {
    const auto& [speaker, spurt] = DrawElement(random, spurts);
    const Duration start = DrawUniformDuration(random, spurt.start, spurt.end);
    const MuteInterval mute{.start = start,
                            .end = start + DrawUniformDuration(random, 1s, 5s),
                            .target_id = speaker->id,
                            .is_block = count % 2 == 0};
    const std::optional<PlayerId> listener_id = FindListener(setup, schedule, *speaker, mute);
    if (!listener_id) continue;
    schedule[*listener_id] = mute;
    for (const Duration time : {mute.start, mute.end}) {
      setup.AddAudibilityChange({time, *listener_id, speaker->id, time == mute.end});
      if (mute.is_block)
        setup.AddAudibilityChange({time, speaker->id, *listener_id, time == mute.end});
    }
  }
  return schedule;
}

}  // namespace localemix
