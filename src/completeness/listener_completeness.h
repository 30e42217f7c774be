#pragma once

#include <optional>
#include <vector>

#include "completeness/completeness_tracker.h"
#include "protocol/completeness.h"
#include "protocol/media.h"
#include "protocol/notice.h"

namespace localemix {

// Decides which capture times are certified to one listener under one fencing token. It divides
// time into windows, and checks each against the marks once all of its sources have settled it.
// Not thread-safe.
class ListenerCompleteness {
 public:
  // Returns the mixers that may have a speaker inside the box.
  using SourceLookup = absl::FunctionRef<std::span<const NodeId>(const CellBox&)>;

  struct Gap {
    TimeInterval captures;
    NoticeReason reason{};
  };
  struct CheckResults {
    TimePoint end{};  // The gaps up to this time are known. kDistantFuture in the last results.
    std::vector<Gap> gaps;
  };

  ListenerCompleteness() = default;
  // No earlier capture time than `start` is certified.
  explicit ListenerCompleteness(TimePoint start)
      : certified_{start, start}, checked_end_(start), mixed_end_(start) {}

  // `pose` is the listener's newest one at `now`. A frame that is released over `max_delay` after
  // its capture may no longer find the listener there. It does not hear the players of
  // `silenced`. Call several times in each kWatermarkInterval.
  void AddPose(TimePoint now, PlayerId listener_id, const VerifiedPose& pose, float hearing_range,
               Duration max_delay = kEvidenceTimeout, const SharedBlockList& silenced = nullptr,
               GroupMask hear_mask = kDefaultGroups);
  // Call when the listener's last mix has been rendered. The successor checks the capture times
  // from `successor_start`, so an earlier frame that is released after `now` is a gap.
  void FinishMixing(TimePoint now, TimePoint successor_start);
  // Gives up all time until `now` that is not yet certified. The next reach may be anywhere.
  void Restart(TimePoint now);
  // A frame that was captured in `captures` may be in none of the listener's mixes.
  void AddGap(TimeInterval captures, NoticeReason reason = NoticeReason::kIncomplete);
  // The frames that were released by `mixed_time` have had their mix. A window waits for the
  // mixers of `find_sources` even after they have left, and for those of `find_tile_peers`, whose
  // subscriptions may be delayed, only while it returns them.
  void CheckWindows(TimePoint now, TimePoint mixed_time, CompletenessTracker& tracker,
                    SourceLookup find_sources, SourceLookup find_tile_peers);

  // Returns the report of an emission with `stamp`. `captures` bounds the frames that start in
  // its mix, and is absent if none does.
  CompletenessReport MakeReport(TimePoint stamp, std::optional<TimeInterval> captures);
  // See CompletenessReport::max_frame_age_ms.
  Duration GetMaxFrameAge() const { return std::max(frame_ages_.max, previous_frame_ages_.max); }

  // After a handover, the predecessor checks its remaining windows. Once it has none, this returns
  // how long the time without a gap before the last one's end is.
  std::optional<Duration> GetFinalDuration() const;
  // The successor issues no certificate from this call until ApplyFinalDuration or the timeout.
  void AwaitPredecessor(TimePoint now) { handover_time_ = now; }
  void ApplyFinalDuration(Duration duration);

  // For a move to another tracker under the same token, which checks the capture times from
  // `successor_start` on. Returns the part that the previous tracker checks. No time of that part
  // is certified until its results have passed through TakeResults and ApplyResults.
  ListenerCompleteness SplitAt(TimePoint now, TimePoint successor_start);
  CheckResults TakeResults();
  void ApplyResults(const CheckResults& results);
  bool AwaitsResults() const { return handover_time_ || results_end_ != kDistantFuture; }

 private:
  struct Window {
    TimePoint end{};
    CellBox reach;          // The cells within `hearing_range` of the listener's poses.
    BoundingBox positions;  // Of the listener.
    float hearing_range = 0;
    Duration max_delay{};
    SharedBlockList silenced;              // Null if it has changed in the window.
    GroupMask hear_mask = kDefaultGroups;  // The union of those in the window.
  };
  struct Source {
    NodeId id{};
    TimePoint found_time{};  // Of the last lookup that returned it.
  };
  struct FrameAges {
    Duration min = kEvidenceTimeout;
    Duration max{};
  };

  void CloseWindow(TimePoint now);
  void ApplyMergedMark(const Window& window, const MergedMark& mark);
  void ApplyMark(const Window& window, const FrameMark& mark);
  // Adds `sources` to those that the windows up to `now` wait for, and returns the time that all of
  // them have settled.
  TimePoint UpdateSources(TimePoint now, const CompletenessTracker& tracker,
                          std::span<const NodeId> sources);
  void AdvanceInterval();
  void UpdateFrameAges(TimePoint now, std::optional<TimeInterval> captures);

  // Each pose or emission reads the members up to `open_window_`.
  TimeInterval certified_;
  TimePoint checked_end_{};  // `gaps_` has all marks up to this time. The first window starts here.
  TimePoint check_time_ = kDistantPast;  // When `checked_end_` last advanced.
  TimePoint next_check_time_ = kDistantPast;
  TimePoint mixed_end_{};                // The last `checked_end_` whose frames have had their mix.
  TimePoint closed_end_ = kDistantPast;  // Of the last window that was closed.
  TimePoint results_end_ = kDistantFuture;  // Of the last CheckResults since SplitAt.
  std::optional<TimePoint> handover_time_;
  std::vector<Gap> gaps_;  // By start.
  // Of the current and the previous kFrameAgePeriod.
  FrameAges frame_ages_;
  FrameAges previous_frame_ages_;
  TimePoint period_end_ = kDistantPast;
  uint8_t interval_number_ = 0;
  uint8_t mix_count_ = 0;
  bool follows_stale_position_ = false;
  PlayerId listener_id_{};
  std::optional<Window> open_window_;  // The time after `windows_`.

  std::vector<Window> windows_;  // Oldest first.
  // A source may withdraw its subscription before the tracker has applied its last runs.
  std::vector<Source> sources_;
  std::optional<TimeInterval> successor_overlap_;  // Ends with the last mix.
};

}  // namespace localemix
