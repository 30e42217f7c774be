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
// A run is listed for up to kEvidenceTimeout, and its watermark takes time to arrive.
constexpr Duration kReleaseTimeout = 2 * kEvidenceTimeout;
// The addend covers the error of a source's clock offset.
constexpr Duration kDeferralTimeout = kEvidenceTimeout + kWatermarkInterval;
constexpr Duration kSweepInterval = 1s;

// Never 0.
uint32_t HashBlock(const TileKey& tile, BlockIndex block) {
  const uint64_t position =
      uint64_t{static_cast<uint32_t>(tile.x)} << 32 | static_cast<uint32_t>(tile.y);
  return HashInteger(HashInteger(position) + uint64_t{ToInteger(tile.instance)} * 256 +
                     ToInteger(block)) |
         1;
}

}  // namespace

void CompletenessTracker::ApplyNewFrames() {
  constexpr size_t kGroupSize = 32;
  for (size_t first = 0; first < new_frames_.size(); first += kGroupSize) {
    const std::span group =
        std::span(new_frames_).subspan(first, std::min(kGroupSize, new_frames_.size() - first));
    for (const NewFrame& frame : group) streams_.prefetch({frame.speaker_id, frame.stream_id});
    for (const auto& [time, speaker_id, stream_id, sequence] : group)
      streams_[{speaker_id, stream_id}].AddFrame(time, sequence, time - kReleaseTimeout);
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
    Block& block = blocks_[{cell.tile, cell.block}];
    block.deferred_cells |= cell.mask;
    block.deferral_time = arrival;
    block_hashes.resize(watermark->runs.size());
    block_hashes[&run - watermark->runs.data()] = HashBlock(cell.tile, cell.block);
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
      auto block = blocks_.find({tile, index});
      if (block == blocks_.end()) return;
      if ((block->second.deferred_cells & cells) != 0) {
        block->second.deferred_cells &= ~cells;
        CompareDeferredRuns(tile, index, cells);
      }
      for (const CellMark& entry : block->second.marks) {
        if ((entry.cells & cells) != 0) visitor(entry.mark);
      }
    });
  });
}

// Adds marks to no other block, so it invalidates no iterator of `blocks_`.
void CompletenessTracker::CompareDeferredRuns(const TileKey& tile, BlockIndex block,
                                              CellMask cells) {
  const uint32_t hash = HashBlock(tile, block);
  for (auto& [arrival, watermark, block_hashes] : deferred_runs_) {
    for (size_t index = 0; index < block_hashes.size(); ++index) {
      if (block_hashes[index] != hash) continue;
      const PublishedRun& run = watermark->runs[index];
      const CellAddress cell = LocateCell(run.instance, run.position);
      if (cell.tile != tile || cell.block != block || (cell.mask & cells) == 0) continue;
      block_hashes[index] = 0;
      CompareRun(run);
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
  const ReleaseLog& releases = found->second;
  return now < std::max(arrival, releases.GetLastTime()) + kWatermarkInterval &&
         SubtractSequences(run.first_sequence + run.frame_count, releases.GetNewestSequence()) > 1;
}

void CompletenessTracker::ApplyWatermark(PendingWatermark& pending) {
  for (const PublishedRun* run : pending.runs) streams_.prefetch({run->speaker_id, run->stream_id});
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
    if (const std::optional<TimePoint> release_time = stream->second.FindReleaseTime(sequence)) {
      max_delay = std::max(max_delay, *release_time - (start + (end - start) / 2));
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
  expiry_check_time_ = now + kSweepInterval;
  absl::erase_if(blocks_, [&](auto& entry) {
    Block& block = entry.second;
    std::erase_if(block.marks, [&](const CellMark& cell_mark) {
      return cell_mark.mark.captures.end < now - kEvidenceTimeout;
    });
    return block.marks.empty() && block.deferral_time < now - kDeferralTimeout;
  });
  while (!deferred_runs_.empty() && deferred_runs_.front().arrival < now - kDeferralTimeout)
    deferred_runs_.pop_front();
  absl::erase_if(streams_, [&](const auto& stream) {
    return stream.second.GetLastTime() < now - kReleaseTimeout;
  });
}

}  // namespace localemix
