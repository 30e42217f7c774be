#pragma once

#include <memory>
#include <span>
#include <vector>

#include "base/rate_limiter.h"
#include "client/link/mixer_link.h"

namespace localemix {

// Records where the player is while its speech may not reach its listeners, and reports that to a
// later lease holder. It ignores whether the player speaks, because listeners just out of range get
// the notices too.
class OutageLog {
 public:
  struct Entry {
    PathSegment segment;
    std::shared_ptr<const Bytes> signed_state;  // One object for each version.
    OutageCondition condition;
    // The client's own blocks, ascending. Null stands for those at the time of the report.
    std::shared_ptr<const std::vector<PlayerId>> blocked;

    bool CanShareReport(const Entry& other) const {
      return signed_state == other.signed_state && condition == other.condition &&
             blocked == other.blocked;
    }
  };

  // A recording that is shorter than `min_duration` is not reported.
  explicit OutageLog(Duration min_duration = {}) : min_duration_(min_duration) {}

  // Call at each poll of the outage, and at the emission that ends it.
  void AddPose(TimePoint now, const ClientSession& session, OutageCondition condition);
  // Ends the recording. Call for each emission of the lease holder, which is on `link`.
  void SendReports(TimePoint now, MixerLink& link, uint32_t fencing_token,
                   const Preferences& preferences);

  // Removes the entries that no mixer is known to have passed on.
  std::vector<Entry> TakeEntries();
  // `entries` are from another client of the same player.
  void AddEntries(std::span<const Entry> entries);

 private:
  void FinishRecording();
  void MergeNearestEntries();

  Duration min_duration_;
  std::vector<Entry> entries_;
  std::vector<TimePoint> send_times_;  // Of the first of `entries_`, under `fencing_token_`.
  Bytes newest_state_;
  std::optional<TimePoint> recording_start_;
  uint32_t fencing_token_ = 0;
  std::optional<RateLimiter> limiter_;  // Under `fencing_token_`.
};

}  // namespace localemix
