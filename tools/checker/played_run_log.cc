#include "checker/played_run_log.h"

#include <algorithm>
#include <utility>

#include "checker/thresholds.h"

namespace localemix {

void PlayedRunLog::AddMix(const PlayedMix& mix) {
  mixes_.push_back({timeline_end_, mix.play_time, mix.mix_time});
  timeline_end_ += std::max<Duration>(mix.duration, 1us);  // A start identifies its mix.
}

void PlayedRunLog::CloseRun(Run& open_run) {
  if (open_run.pair != nullptr) closed_runs_.push_back(std::exchange(open_run, {}));
}

void PlayedRunLog::FlushRuns() {
  for (const Run& run : std::exchange(closed_runs_, {})) SplitRun(run);
  mixes_.clear();
}

void PlayedRunLog::SplitRun(const Run& run) const {
  std::vector<PlayedRun>& played = run.pair->played_runs;
  const MixTimes* mix = &mixes_[run.first_mix_index];
  const Duration first_start = mix->start;
  for (int64_t index = 0; index < run.frames.frame_count; ++index) {
    while (mix->start < first_start + index * kFrameDuration) ++mix;
    const Duration time = run.frames.GetCaptureTime(index);
    const Duration exact_delay = mix->play_time + thresholds::kLookAhead - time;
    const Duration step = abs(exact_delay - std::exchange(run.pair->last_exact_delay, exact_delay));
    const Duration delay = RoundUpDelay(exact_delay);
    if (played.empty() || played.back().delay != delay || played.back().path != run.path ||
        !played.back().frames.TryAppendFrame(time)) {
      const bool is_consecutive = !played.empty() && time - played.back().frames.last_capture <=
                                                         kFrameDuration + kCaptureTolerance;
      played.push_back(
          {.frames = {time, time},
           .path = run.path,
           .delay = delay,
           .starts_with_delay_step = is_consecutive && step > thresholds::kMaxDelayStep});
    }
    played.back().last_mix_time = mix->mix_time;
  }
}

}  // namespace localemix
