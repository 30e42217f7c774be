#include "mixing/backlog_queue.h"

#include <algorithm>

namespace localemix {
namespace {

using State = MixListener::State;

// The pairs of a speaker and a resuming listener that one Poll processes.
constexpr size_t kBacklogPairsPerPoll = 2000;
// Under overload, a queue that is longer than this many Polls gets only one frame of each backlog.
constexpr size_t kMaxBacklogPolls = 8;
constexpr Duration kMaxDroppedPause = 550ms;  // The jitter buffers still hold all of its frames.

}  // namespace

void BacklogQueue::MixBacklogs() {
  const size_t speaker_count = context_.voices.GetActiveVoices().size();
  const size_t max_count = 1 + kBacklogPairsPerPoll / (speaker_count + 1);
  // Each mix of a backlog needs a scene of its own. In a cheer, one whole backlog would add several
  // slots to a lag, and so let further leases lapse.
  const bool lags_in_cheer = 2 * speaker_count > kBacklogPairsPerPoll &&
                             context_.limits.uses_long_mixes &&
                             context_.now - GetSlotTime(context_.slot) > kFrameDuration;
  const bool is_congested = lags_in_cheer || (resumptions_.size() > kMaxBacklogPolls * max_count &&
                                              context_.limits.IsRefusing());
  if (is_congested) DropShortBacklogs();
  const std::span batch = std::span(resumptions_).first(std::min(resumptions_.size(), max_count));
  PrepareBacklogs(batch, is_congested ? context_.slot - kSlotsPerFrame + 1 : kDistantPastSlot);
  for (const Resumption& entry : batch) {
    if (entry.backlog.IsEmpty()) {
      scheduler_.SetState(*entry.listener, State::kSilent);
      continue;
    }
    scheduler_.AddLoad(entry.first_window, -1);
    entry.listener->window = entry.first_window;
    ContinueMixes(*entry.listener);
  }
  resumptions_.erase(resumptions_.begin(), resumptions_.begin() + std::ssize(batch));
}

void BacklogQueue::ContinueMixes(MixListener& listener) {
  while (listener.window.slot <= context_.slot) {
    batch_mixer_.MixListeners(std::array{&listener});
    scheduler_.AdvanceWindow(listener);
  }
  scheduler_.SetState(listener, State::kScheduled);
}

// Resumes the briefly paused listeners without their backlogs. After a stall, all leases lapse at
// once, and mixing a crowd's backlogs one listener at a time would take seconds.
void BacklogQueue::DropShortBacklogs() {
  const Slot min_slot = CeilToSlot(context_.now - kMaxDroppedPause);
  const auto dropped = std::stable_partition(
      resumptions_.begin(), resumptions_.end(),
      [&](const Resumption& entry) { return entry.listener->paused_slot < min_slot; });
  if (dropped == resumptions_.end()) return;
  const TimePoint oldest_capture_time = FindOldestCaptureAfter(context_.voices, min_slot);
  for (const Resumption& entry : std::span(dropped, resumptions_.end())) {
    context_.output.ReportOmission(entry.listener->index,
                                   {std::min(oldest_capture_time, context_.now), context_.now},
                                   NoticeReason::kIncomplete);
    scheduler_.SetState(*entry.listener, State::kSilent);
  }
  resumptions_.erase(dropped, resumptions_.end());
}

// Collects and decodes the backlogs, from `min_slot` at the earliest.
void BacklogQueue::PrepareBacklogs(std::span<Resumption> batch, Slot min_slot) {
  for (Resumption& entry : batch) {
    // If a lack of time has let the lease lapse, the listener's earlier mixes were late already.
    const bool has_lapsed_under_load =
        context_.limits.uses_long_mixes && entry.listener->paused_slot;
    const Duration max_backlog =
        has_lapsed_under_load ? std::min(entry.max_backlog, kMaxPositionAge) : entry.max_backlog;
    // If this mixer has held the lease before, the new timeline must not overlap the old one.
    const Slot first_slot = std::max({min_slot, CeilToSlot(context_.now - max_backlog),
                                      entry.listener->timeline_end - kSlotsPerFrame + 1});
    entry.backlog = CollectBacklog(context_, *entry.listener, first_slot);
  }
  for (Resumption& entry : batch) {
    const Backlog& backlog = entry.backlog;
    if (backlog.IsEmpty()) continue;
    for (const auto& [voice, count] : backlog.pending_frames)
      voice_decoder_.RequestFrames(*voice, count);
    entry.first_window =
        scheduler_.ChooseFirstWindow(*entry.listener, *backlog.first_voice, *backlog.first_frame);
    scheduler_.AddLoad(entry.first_window, 1);
  }
  voice_decoder_.DecodeFrames();
}

}  // namespace localemix
