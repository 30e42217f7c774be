#pragma once

#include <optional>
#include <vector>

#include "completeness/completeness_tracker.h"
#include "protocol/completeness.h"
#include "protocol/notice.h"

namespace localemix {

// Decides which capture times are certified to one listener under one fencing token. It divides
// time into windows, and checks each against the marks once all of its sources have settled it.
// Not thread-safe.
class ListenerCompleteness {
 public:
  // Returns the mixers that may have a speaker inside the box.
  using SourceLookup = absl::FunctionRef<std::span<const NodeId>(const CellBox&)>;

  ListenerCompleteness() = default;
  // No earlier capture time than `start` is certified.
  explicit ListenerCompleteness(TimePoint start)
      : certified_{start, start}, checked_end_(start), mixed_end_(start) {}

  // `reach` contains each position within hearing range at `now`. Call several times in each
  // kWatermarkInterval.
  void AddReach(TimePoint now, const CellBox& reach);
  // Ends the current window early. Call when the listener's last mix has been rendered.
  void CloseWindow(TimePoint now);
  // Gives up all time until `now` that is not yet certified. The next reach may be anywhere.
  void Restart(TimePoint now);
  // A frame that was captured in `captures` may be in none of the listener's mixes.
  void AddGap(TimeInterval captures, NoticeReason reason = NoticeReason::kIncomplete);
  // The frames that were released by `mixed_time` have had their mix.
  void CheckWindows(TimePoint now, TimePoint mixed_time, const CompletenessTracker& tracker,
                    SourceLookup find_sources);

  // Returns the report of an emission with `stamp`. `oldest_capture_time` is that of its mix, and
  // is absent for a keepalive.
  CompletenessReport MakeReport(TimePoint stamp, std::optional<TimePoint> oldest_capture_time);
  // See CompletenessReport::max_frame_age_ms.
  Duration GetMaxFrameAge() const { return std::max(max_frame_age_, previous_max_frame_age_); }

  // After a handover, the predecessor checks its remaining windows. Once it has none, this returns
  // how long the time without a gap before the last one's end is.
  std::optional<Duration> GetFinalDuration() const;
  // The successor issues no certificate from this call until ApplyFinalDuration or the timeout.
  void AwaitPredecessor(TimePoint now) { handover_time_ = now; }
  void ApplyFinalDuration(Duration duration);

 private:
  struct Window {
    TimePoint end{};
    CellBox reach;
  };
  struct Gap {
    TimeInterval captures;
    NoticeReason reason{};
  };

  void AdvanceInterval();
  void UpdateMaxFrameAge(TimePoint now, Duration frame_age);

  TimeInterval certified_;
  TimePoint checked_end_{};  // `gaps_` has all marks up to this time. The first window starts here.
  TimePoint check_time_ = kDistantPast;  // When `checked_end_` last advanced.
  TimePoint next_check_time_ = kDistantPast;
  TimePoint mixed_end_{};              // The last `checked_end_` whose frames have had their mix.
  std::vector<Window> windows_;        // Oldest first.
  std::optional<CellBox> open_reach_;  // Of the time after the last window.
  std::vector<Gap> gaps_;              // By start.
  std::optional<TimePoint> handover_time_;
  uint8_t interval_number_ = 0;
  uint8_t mix_count_ = 0;
  bool follows_stale_position_ = false;

  // The highest frame ages of the current and the previous kFrameAgePeriod.
  Duration max_frame_age_{};
  Duration previous_max_frame_age_{};
  TimePoint period_end_ = kDistantPast;
};

}  // namespace localemix
