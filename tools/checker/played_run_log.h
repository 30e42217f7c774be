#pragma once

#include <deque>
#include <vector>

#include "checker/evidence.h"
#include "checker/player_history.h"

namespace localemix {

// Collects the PlayedRuns of one listener. A change of the playout delay ends a PlayedRun of every
// pair, which a crowd's bots cannot afford in real time. So this log records runs on the timeline
// of the mixes, and splits them by delay when it is flushed.
class PlayedRunLog {
 public:
  // Consecutive frames that start 20 ms apart on that timeline.
  struct Run {
    PairHistory* pair = nullptr;  // Null if the run is empty.
    CaptureRun frames;
    uint32_t path = 0;
    uint32_t first_mix_index = 0;
    Duration next_start{};
  };

  void AddMix(const PlayedMix& mix);
  size_t GetMixCount() const { return mixes_.size(); }

  // `frame` starts in the last added mix. `open_run` is the last run of `pair`.
  void AppendFrame(const MixedFrame& frame, PairHistory& pair, Run& open_run) {
    const Duration start = mixes_.back().start;
    if (open_run.pair == nullptr || open_run.next_start != start ||
        open_run.path != frame.entry.path || !open_run.frames.TryAppendFrame(frame.capture_time)) {
      CloseRun(open_run);
      open_run = {&pair,
                  {frame.capture_time, frame.capture_time},
                  frame.entry.path,
                  static_cast<uint32_t>(mixes_.size() - 1)};
    }
    open_run.next_start = start + kFrameDuration;
  }
  void CloseRun(Run& open_run);

  // Appends the closed runs to their pairs, and forgets the mixes. No run may be open.
  void FlushRuns();

 private:
  struct MixTimes {
    Duration start{};  // The total length of the earlier mixes.
    Duration play_time{};
    Duration mix_time{};
  };

  void SplitRun(const Run& run) const;

  std::vector<MixTimes> mixes_;
  Duration timeline_end_{};
  std::deque<Run> closed_runs_;
};

}  // namespace localemix
