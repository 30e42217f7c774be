#include "completeness/completeness_tracker.h"

#include <algorithm>

#include "base/random.h"
#include "protocol/completeness.h"
#include "protocol/media.h"

namespace localemix {
namespace {

// From the last time that a failed source has settled until its speakers use other mixers.
constexpr Duration kFailoverTime = 2s;
// One speaker with a deep jitter buffer delays its source's certificates by at most this much.
constexpr Duration kMaxBufferDelay = 3 * kWatermarkInterval;
// A mark that starts this much later begins another MergedMark, so that a window visits few parts.
constexpr Duration kMaxMergeSpan = 1s;
// A listener reads its blocks about once between two sweeps.
constexpr int kSweepsAfterVisit = 8;

// Never 0.
uint32_t HashBlock(const TileKey& tile, BlockIndex block) {
  const uint64_t position =
      uint64_t{static_cast<uint32_t>(tile.x)} << 32 | static_cast<uint32_t>(tile.y);
  return HashInteger(HashInteger(position) + uint64_t{ToInteger(tile.instance)} * 256 +
                     ToInteger(block)) |
         1;
}

}  // namespace

void CompletenessTracker::Stream::AddFrame(const NewFrame& frame) {
  release_time = frame.release_time;
  if (const int32_t distance = SubtractSequences(frame.sequence, newest_sequence); distance > 0) {
    for (uint32_t skipped = 1; skipped < std::min<uint32_t>(distance, kHistorySize); ++skipped)
      released[(frame.sequence - skipped) % kHistorySize] = false;
    newest_sequence = frame.sequence;
  }
  if (newest_sequence - frame.sequence >= kHistorySize) return;
  released[frame.sequence % kHistorySize] = true;
  (*release_times)[frame.sequence % kHistorySize] =
      static_cast<uint32_t>(release_time.time_since_epoch().count());
}

TimePoint CompletenessTracker::Stream::GetReleaseTime(uint32_t sequence) const {
  const auto newest_time = static_cast<uint32_t>(release_time.time_since_epoch().count());
  return release_time -
         Duration{SubtractSequences(newest_time, (*release_times)[sequence % kHistorySize])};
}

void CompletenessTracker::ApplyNewFrames() {
  constexpr size_t kPrefetchDistance = 16;
  for (size_t index = 0; index < new_frames_.size(); ++index) {
    if (index + kPrefetchDistance < new_frames_.size()) {
      const NewFrame& later = new_frames_[index + kPrefetchDistance];
      streams_.prefetch({later.speaker_id, later.stream_id});
    }
    const NewFrame& frame = new_frames_[index];
    const auto [entry, is_new] = streams_.try_emplace({frame.speaker_id, frame.stream_id});
    if (is_new) entry->second.newest_sequence = frame.sequence;
    entry->second.AddFrame(frame);
  }
  new_frames_.clear();
}

void CompletenessTracker::AddWatermark(TimePoint arrival,
                                       std::shared_ptr<const Watermark> watermark,
                                       absl::FunctionRef<bool(const PublishedRun&)> is_selected) {
  std::vector<const PublishedRun*> selected_runs;
  selected_runs.reserve(watermark->runs.size());
  std::vector<uint32_t> block_hashes;
  for (const PublishedRun& run : watermark->runs) {
    if (is_selected(run)) {
      selected_runs.push_back(&run);
      continue;
    }
    const CellAddress cell = LocateCell(run.instance, run.position);
    const auto block = blocks_.find({cell.tile, cell.block});
    if (block != blocks_.end() && block->second.remaining_sweep_count > 0) {
      CompareRun(run);
    } else {
      block_hashes.resize(watermark->runs.size());
      block_hashes[&run - watermark->runs.data()] = HashBlock(cell.tile, cell.block);
    }
  }
  if (!block_hashes.empty())
    deferred_runs_.push_back({arrival, watermark, std::move(block_hashes)});
  pending_watermarks_.push_back({arrival, std::move(watermark), std::move(selected_runs)});
}

void CompletenessTracker::AddWatermark(TimePoint arrival, Watermark watermark) {
  AddWatermark(arrival, std::make_shared<const Watermark>(std::move(watermark)),
               [](const PublishedRun&) { return true; });
}

void CompletenessTracker::RemoveSource(TimePoint now, NodeId source,
                                       std::span<const CellAddress> cells) {
  std::erase_if(pending_watermarks_,
                [&](const auto& pending) { return pending.watermark->source == source; });
  const TimePoint start = std::max(GetSettledTime({&source, 1}), now - kEvidenceTimeout);
  // After a quick restart of the source, its speakers have yet to fail over.
  for (const CellAddress& block_cells : cells)
    AddMark(block_cells, {.captures = {start, std::max(start + kFailoverTime, now)}});
  settled_times_[source] = now;
  unlisted_times_[source] = {start, now};
}

std::optional<TimeInterval> CompletenessTracker::FindUnlistedTime(NodeId source) const {
  const auto found = unlisted_times_.find(source);
  return found != unlisted_times_.end() ? std::optional(found->second) : std::nullopt;
}

void CompletenessTracker::ApplyWatermarks(TimePoint now) {
  if (now < apply_time_) return;
  apply_time_ = now + kFrameDuration;
  ApplyNewFrames();
  std::vector<NodeId> waiting_sources;
  for (PendingWatermark& pending : pending_watermarks_) {
    const NodeId source = pending.watermark->source;
    if (std::ranges::count(waiting_sources, source) > 0) continue;
    if (HasAwaitedRun(now, pending)) {
      waiting_sources.push_back(source);
    } else {
      ApplyWatermark(pending);
      pending.watermark.reset();
    }
  }
  std::erase_if(pending_watermarks_, [](const auto& pending) { return !pending.watermark; });
  if (now >= expiry_check_time_) RemoveExpiredState(now);
}

TimePoint CompletenessTracker::GetSettledTime(std::span<const NodeId> sources) const {
  TimePoint time = kDistantFuture;
  for (const NodeId source : sources) {
    const auto found = settled_times_.find(source);
    if (found == settled_times_.end()) return kDistantPast;
    time = std::min(time, found->second);
  }
  return time;
}

void CompletenessTracker::VisitMarks(const CellBox& box, MarkVisitor visitor) {
  VisitTiles(box, [&](const TileKey& tile) {
    VisitBlocks(box, tile, [&](BlockIndex index, CellMask cells) {
      const BlockKey key{tile, index};
      Block* block = &blocks_[key];
      if (std::exchange(block->remaining_sweep_count, kSweepsAfterVisit) == 0) {
        CompareDeferredRuns(key);
        block = &blocks_[key];
      }
      for (const CellMark& entry : block->marks) {
        if ((entry.cells & cells) != 0) visitor(entry.mark);
      }
    });
  });
}

// A run of another block with the same hash merely gets its marks early.
void CompletenessTracker::CompareDeferredRuns(const BlockKey& key) {
  const uint32_t hash = HashBlock(key.first, key.second);
  for (auto& [arrival, watermark, block_hashes] : deferred_runs_) {
    for (size_t index = 0; index < block_hashes.size(); ++index) {
      if (block_hashes[index] != hash) continue;
      block_hashes[index] = 0;
      CompareRun(watermark->runs[index]);
    }
  }
}

bool CompletenessTracker::HasAwaitedRun(TimePoint now, PendingWatermark& pending) const {
  auto& runs = pending.runs;
  const auto awaited = std::ranges::find_if(
      runs, [&](const PublishedRun* run) { return IsAwaited(now, pending.arrival, *run); });
  if (awaited == runs.end()) return false;
  std::rotate(runs.begin(), awaited, runs.end());
  return true;
}

// True while the last frame of `run`, listed at `arrival`, may be in flight or in a jitter buffer.
bool CompletenessTracker::IsAwaited(TimePoint now, TimePoint arrival,
                                    const PublishedRun& run) const {
  if (run.frame_count == 0 || now >= arrival + kMaxBufferDelay) return false;
  const auto found = streams_.find({run.speaker_id, run.stream_id});
  if (found == streams_.end()) return now < arrival + kWatermarkInterval;
  const Stream& stream = found->second;
  return now < std::max(arrival, stream.release_time) + kWatermarkInterval &&
         SubtractSequences(run.first_sequence + run.frame_count, stream.newest_sequence) > 1;
}

void CompletenessTracker::ApplyWatermark(PendingWatermark& pending) {
  std::ranges::sort(pending.runs);  // The source's order lets marks merge.
  for (const PublishedRun* run : pending.runs) CompareRun(*run);
  const Watermark& watermark = *pending.watermark;
  const TimePoint time = watermark.GetSettledTime();
  TimePoint& settled_time = settled_times_.try_emplace(watermark.source, time).first->second;
  settled_time = std::max(settled_time, time);
}

void CompletenessTracker::CompareRun(const PublishedRun& run) {
  ApplyNewFrames();
  const CellAddress cell = LocateCell(run.instance, run.position);
  const auto stream = streams_.find({run.speaker_id, run.stream_id});
  const auto add_mark = [&](TimeInterval captures, std::optional<Duration> delay = {}) {
    AddMark(cell,
            {captures, delay, BoundingBox::FromSphere(run.position, run.radius), run.speaker_id,
             run.frame_count == 0, run.blocked, run.reach.value_or(VoiceReach{})});
  };
  if (run.frame_count == 0 || stream == streams_.end()) return add_mark(run.captures);
  Duration max_delay{};
  for (int index = 0; index < run.frame_count; ++index) {
    const uint32_t sequence = run.first_sequence + index;
    const TimePoint start = run.captures.start + index * kFrameDuration;
    const TimePoint end = run.captures.end - (run.frame_count - 1 - index) * kFrameDuration;
    if (stream->second.IsReleased(sequence)) {
      const TimePoint release_time = stream->second.GetReleaseTime(sequence);
      max_delay = std::max(max_delay, release_time - (start + (end - start) / 2));
    } else {
      add_mark({std::min(start, end), std::max(start, end)});
    }
  }
  // Rounding up lets the marks of similar routes merge.
  if (max_delay > kMaxPositionAge)
    add_mark(run.captures, (max_delay / kFrameDuration + 1) * kFrameDuration);
}

// Merging bounds the marks of a cell, however many speakers it has.
void CompletenessTracker::AddMark(const CellAddress& cells, const FrameMark& mark) {
  std::vector<CellMark>& marks = blocks_[{cells.tile, cells.block}].marks;
  const TimeInterval nearby{mark.captures.start - kFrameDuration,
                            mark.captures.end + kFrameDuration};
  const auto adjacent = std::find_if(marks.rbegin(), marks.rend(), [&](const CellMark& other) {
    return other.cells == cells.mask && other.mark.delay == mark.delay &&
           (other.mark.blocked == nullptr) == (mark.blocked == nullptr) &&
           other.mark.reach.IsDefault() == mark.reach.IsDefault() &&
           other.mark.captures.Overlaps(nearby) &&
           other.mark.captures.start + kMaxMergeSpan > mark.captures.start;
  });
  if (adjacent == marks.rend()) return marks.push_back({cells.mask, {mark, {mark}}});
  const auto extend_mark = [&](FrameMark& merged) {
    merged.captures = merged.captures.Unite(mark.captures);
    merged.positions = merged.positions.Unite(mark.positions);
    merged.is_uplink_gap |= mark.is_uplink_gap;
    if (merged.speaker_id != mark.speaker_id) merged.speaker_id.reset();
  };
  extend_mark(adjacent->mark);
  FrameMark& last = adjacent->mark.parts.back();
  if (last.speaker_id == mark.speaker_id && last.blocked == mark.blocked &&
      last.reach == mark.reach && last.captures.Overlaps(nearby))
    return extend_mark(last);
  adjacent->mark.parts.push_back(mark);
}

void CompletenessTracker::RemoveExpiredState(TimePoint now) {
  expiry_check_time_ = now + kWatermarkInterval;
  absl::erase_if(blocks_, [&](auto& entry) {
    Block& block = entry.second;
    std::erase_if(block.marks, [&](const CellMark& cell_mark) {
      return cell_mark.mark.captures.end < now - kEvidenceTimeout;
    });
    block.remaining_sweep_count = std::max(block.remaining_sweep_count - 1, 0);
    return block.marks.empty() && block.remaining_sweep_count == 0;
  });
  // The addend covers the error of a source's clock offset.
  while (!deferred_runs_.empty() &&
         deferred_runs_.front().arrival + kWatermarkInterval < now - kEvidenceTimeout)
    deferred_runs_.pop_front();
  // A run is listed for up to kEvidenceTimeout, and its watermark takes time to arrive.
  absl::erase_if(streams_, [&](const auto& stream) {
    return stream.second.release_time < now - 2 * kEvidenceTimeout;
  });
}

}  // namespace localemix
