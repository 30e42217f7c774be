#include "checker/player_history.h"

namespace localemix {

const PairHistory& PlayerHistory::GetPair(PlayerId speaker_id) const {
  static const PairHistory kEmptyHistory;
  const auto pair = std::ranges::lower_bound(pairs, speaker_id, {}, &PairHistory::speaker_id);
  return pair != pairs.end() && pair->speaker_id == speaker_id ? *pair : kEmptyHistory;
}

const EmissionRun* PlayerHistory::FindEmissionRun(Duration time) const {
  const auto next = std::ranges::partition_point(
      emission_runs, [&](const EmissionRun& run) { return run.send_times.start <= time; });
  return next == emission_runs.begin() ? nullptr : &*std::prev(next);
}

NodeId PlayerHistory::FindLeaseHolder(Duration time) const {
  const EmissionRun* run = FindEmissionRun(time);
  return run ? run->mixer_id : kNoNode;
}

std::vector<NodeId> PlayerHistory::FindSuccessors(Interval interval) const {
  std::vector<NodeId> successor_ids;
  for (const SentRelease& release : releases) {
    if (release.send_time > interval.end) break;
    const EmissionRun* run = FindEmissionRun(std::max(release.send_time, interval.start));
    if (run && run->fencing_token == release.fencing_token &&
        run->send_times.start <= release.send_time)
      successor_ids.push_back(release.successor_id);
  }
  return successor_ids;
}

Duration PlayerHistory::FindFirstOutput(uint32_t login) const {
  Duration time = kUnboundedTime;
  for (const EmissionRun& run : emission_runs) {
    if (run.login == login) time = std::min(time, run.first_output);
  }
  return time;
}

std::span<const CaptureRun> PlayerHistory::FindSpurts(Interval interval) const {
  const auto first =
      std::ranges::lower_bound(spurts, interval.start, {}, &CaptureRun::last_capture);
  return {first, std::ranges::upper_bound(first, spurts.end(), interval.end, {},
                                          &CaptureRun::first_capture)};
}

}  // namespace localemix
