#include "checker/audibility.h"

#include <set>

namespace localemix {
namespace {

// Returns the times in which `predicate(listener_role, speaker_role)` holds. A role of time 0 is
// in force while placement settles, too.
template <typename Predicate>
IntervalList FindRoleTimes(const TracePlayer& listener, const TracePlayer& speaker,
                           const Predicate& predicate) {
  std::set<Duration> change_times = {0s};
  for (const TracePlayer* player : {&listener, &speaker}) {
    for (const TraceRole& role : player->roles) change_times.insert(role.time);
  }
  IntervalList times;
  for (const Duration time : change_times) {
    const bool holds = predicate(FindChange(listener.roles, time), FindChange(speaker.roles, time));
    const bool is_open = !times.empty() && times.back().end == kUnboundedTime;
    if (is_open && !holds) times.back().end = time;
    if (!is_open && holds) times.push_back({time == 0s ? -kUnboundedTime : time, kUnboundedTime});
  }
  return times;
}

}  // namespace

IntervalList FindMutedTimes(const RunSetup& setup, PlayerId listener_id, PlayerId speaker_id) {
  IntervalList times;
  for (const AudibilityChange& change : setup.GetAudibilityChanges(listener_id, speaker_id)) {
    const bool is_muted = !times.empty() && times.back().end == kUnboundedTime;
    if (is_muted && change.is_audible) times.back().end = change.time;
    if (!is_muted && !change.is_audible) times.push_back({change.time, kUnboundedTime});
  }
  return times;
}

IntervalList FindInaudibleTimes(const RunSetup& setup, const TracePlayer& listener,
                                const TracePlayer& speaker) {
  IntervalList times = FindMutedTimes(setup, listener.id, speaker.id);
  if (listener.roles.empty() && speaker.roles.empty()) return times;
  const auto is_masked = [](const TraceRole& listener_role, const TraceRole& speaker_role) {
    return (listener_role.hear_mask & speaker_role.speak_mask) == 0;
  };
  std::ranges::copy(FindRoleTimes(listener, speaker, is_masked), std::back_inserter(times));
  return UniteIntervals(std::move(times));
}

IntervalList FindChannelTimes(const TracePlayer& listener, const TracePlayer& speaker,
                              uint64_t channel_id) {
  return FindRoleTimes(
      listener, speaker, [&](const TraceRole& listener_role, const TraceRole& speaker_role) {
        const TraceMembership* membership = speaker_role.FindMembership(channel_id);
        return membership && membership->may_speak && listener_role.FindMembership(channel_id);
      });
}

}  // namespace localemix
