#include "controller/mixer_monitor.h"

namespace localemix {

void MixerMonitor::RecordReport(TimePoint arrival, NodeId sender, const MixerReport& report) {
  Entry& entry = entries_[sender];
  if (arrival - entry.last_arrival > kSilenceTimeout) {
    entry.resume_time = arrival;
    const bool was_stable = entry.last_arrival - entry.probation_end >= kProbationTime;
    entry.probation_end = arrival + (was_stable ? Duration{} : kProbationTime);
  }
  entry.last_arrival = arrival;
  entry.report = report;
}

bool MixerMonitor::IsMajorityInTransition(TimePoint now, const LocaleMap& map) const {
  int steady_margin = 0;
  bool has_transition = false;
  for (const auto& [id, entry] : entries_) {
    if (map.FindMember(id) == nullptr) continue;
    const bool is_steady = now - entry.last_arrival <= kSilenceTimeout / 2 &&
                           now - entry.resume_time > kSilenceTimeout / 2;
    steady_margin += is_steady ? 1 : -1;
    has_transition |= !is_steady && now - entry.last_arrival <= kSilenceTimeout;
  }
  return has_transition && steady_margin < 0;
}

std::vector<MixerHealth> MixerMonitor::ListMixers(TimePoint now, const LocaleMap& map) const {
  std::vector<MixerHealth> mixers;
  bool has_connected_mixer = false;
  for (const Member& member : map.GetMembers()) {
    if (member.role != MemberRole::kMixer) continue;
    MixerHealth& mixer = mixers.emplace_back(MixerHealth{.id = member.id});
    const auto entry = entries_.find(member.id);
    if (entry == entries_.end()) continue;
    mixer.report = entry->second.report;
    mixer.is_reporting = now - entry->second.last_arrival <= kSilenceTimeout;
    mixer.is_available = mixer.is_reporting && now >= entry->second.probation_end &&
                         member.state == MemberState::kActive && !mixer.report.is_draining;
    has_connected_mixer |= mixer.is_available && !mixer.report.is_isolated;
  }
  // When most sites are dead, every survivor reports that it is isolated, and must still serve.
  if (has_connected_mixer) {
    for (MixerHealth& mixer : mixers) mixer.is_available &= !mixer.report.is_isolated;
  }
  return mixers;
}

}  // namespace localemix
