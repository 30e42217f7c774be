#include "checker/ownership_check.h"

#include <map>

namespace localemix {

uint64_t CheckOwnership(const PlayerHistory& listener, Duration clock_error, ViolationLog& log) {
  uint64_t indeterminate_count = 0;
  std::map<std::pair<uint32_t, uint32_t>, const EmissionRun*> first_run_by_token;
  for (const EmissionRun& run : listener.emission_runs) {
    first_run_by_token.try_emplace({run.login, run.fencing_token}, &run);
  }
  for (const EmissionRun& run : listener.emission_runs) {
    auto entry = first_run_by_token.find({run.login, run.fencing_token});
    if (entry->second->mixer_id != run.mixer_id) {
      log.AddViolation({Violation::kDuplicateEmitter, "shared_token"},
                       "listener {}: mixers {} and {} both sent under token {}.{}, at {}",
                       listener.id, entry->second->mixer_id, run.mixer_id, run.login,
                       run.fencing_token, run.send_times.start);
    }
    const auto successor = std::ranges::min_element(
        ++entry, first_run_by_token.end(), {},
        [](const auto& candidate) { return candidate.second->send_times.start; });
    if (successor == first_run_by_token.end()) continue;
    const EmissionRun& later = *successor->second;
    if (run.send_times.end <= later.send_times.start) continue;
    if (run.send_times.end - later.send_times.start < clock_error) {
      ++indeterminate_count;
      continue;
    }
    log.AddViolation({Violation::kDuplicateEmitter, "stale_token"},
                     "listener {}: mixer {} sent under token {}.{} at {}, after mixer {} under "
                     "token {}.{} at {}",
                     listener.id, run.mixer_id, run.login, run.fencing_token, run.send_times.end,
                     later.mixer_id, later.login, later.fencing_token, later.send_times.start);
  }
  return indeterminate_count;
}

}  // namespace localemix
