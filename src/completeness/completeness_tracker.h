#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <deque>
#include <memory>
#include <span>
#include <vector>

#include "base/bounding_box.h"
#include "completeness/release_log.h"
#include "routing/watermark.h"

namespace localemix {

// Frames that one mix engine lacks, or has released late.
struct FrameMark {
  TimeInterval captures;
  // Bounds the time from a capture until its release. Absent for missing frames.
  std::optional<Duration> delay;
  BoundingBox positions = BoundingBox::FromSphere({}, kMaxCoordinate);  // Of their speakers.
  std::optional<PlayerId> speaker_id;  // Absent if unknown, or if there are several speakers.
  bool is_uplink_gap = false;          // The speaker's own position is then unknown too.
  SharedBlockList blocked;             // Those who could not have heard the frames.
  VoiceReach reach;
};

// The union of similar marks, which spares most listeners of a crowd the visit of each. Its
// `blocked` is that of any part: either all parts have a list, or none. All or none
// have the default `reach`.
struct MergedMark : FrameMark {
  std::vector<FrameMark> parts;
};

// Compares the frames that sources have listed with those that one mix engine has released. A
// missing frame marks its cell for its capture time, and so does a delayed one: one whose release
// followed its capture by over kMaxPositionAge. Not thread-safe.
class CompletenessTracker {
 public:
  using MarkVisitor = absl::FunctionRef<void(const MergedMark&)>;

  // The frame is available to each listener's next mix, or no listener may hear it.
  void AddFrame(TimePoint now, PlayerId speaker_id, StreamId stream_id, uint32_t sequence) {
    new_frames_.push_back({now, speaker_id, stream_id, sequence});
  }
  // The watermarks of one source must be in order. The engine gets only the frames of the runs that
  // pass `is_selected`. The others cost next to nothing unless VisitMarks reaches their cell.
  void AddWatermark(TimePoint arrival, std::shared_ptr<const Watermark> watermark,
                    absl::FunctionRef<bool(const PublishedRun&)> is_selected);
  void AddWatermark(TimePoint arrival, Watermark watermark);
  // Any watermark that arrived until `time` may not have been added.
  void SetWatermarkDropTime(TimePoint time) { watermark_drop_time_ = time; }
  // Earlier captures may lack their marks, whatever GetSettledTime returns. The addend covers the
  // error of a source's clock offset.
  TimePoint GetEvidenceStart() const { return watermark_drop_time_ + kWatermarkInterval; }
  // The session with `source` has ended. Its speakers were inside `cells`.
  void RemoveSource(TimePoint now, NodeId source, std::span<const CellAddress> cells);
  // Applies the watermarks whose frames have had time to be released.
  void ApplyWatermarks(TimePoint now);

  // Each missing frame of `sources` that was captured by the returned time has left a mark.
  TimePoint GetSettledTime(std::span<const NodeId> sources) const;
  // The capture times that `source` had not settled when its last session ended.
  std::optional<TimeInterval> FindUnlistedTime(NodeId source) const;
  void VisitMarks(const CellBox& box, MarkVisitor visitor);

 private:
  struct NewFrame {
    TimePoint release_time{};
    PlayerId speaker_id{};
    StreamId stream_id = 0;
    uint32_t sequence = 0;
  };
  struct CellMark {
    CellMask cells = 0;
    MergedMark mark;
  };

  using BlockKey = std::pair<TileKey, BlockIndex>;
  struct Block {
    CellMask deferred_cells = 0;  // Those of its deferred runs, and perhaps of expired ones.
    TimePoint deferral_time = kDistantPast;  // Of the last.
    std::vector<CellMark> marks;
  };
  struct PendingWatermark {
    TimePoint arrival{};
    std::shared_ptr<const Watermark> watermark;
    std::vector<const PublishedRun*> runs;  // The selected ones.
  };
  // The runs of one watermark that nobody has needed so far.
  struct DeferredRuns {
    TimePoint arrival{};
    std::shared_ptr<const Watermark> watermark;
    std::vector<uint32_t> block_hashes;  // By the index of the run. 0 for any other run.
  };

  // Moves `new_frames_` to their streams in one pass, in which the cache misses overlap.
  void ApplyNewFrames();
  bool IsAwaited(TimePoint now, TimePoint arrival, const PublishedRun& run) const;
  // Moves a run that is awaited to the front, so that the next call finds it at once.
  bool HasAwaitedRun(TimePoint now, PendingWatermark& pending) const;
  void ApplyWatermark(PendingWatermark& pending);
  // Marks the frames of `run` that are not yet released, without waiting for them.
  void CompareRun(const PublishedRun& run);
  void CompareDeferredRuns(const TileKey& tile, BlockIndex block, CellMask cells);
  void AddMark(const CellAddress& cells, const FrameMark& mark);
  void RemoveExpiredState(TimePoint now);

  std::vector<NewFrame> new_frames_;
  absl::flat_hash_map<std::pair<PlayerId, StreamId>, ReleaseLog> streams_;
  std::vector<PendingWatermark> pending_watermarks_;  // These two are ordered by arrival.
  std::deque<DeferredRuns> deferred_runs_;
  absl::flat_hash_map<NodeId, TimePoint> settled_times_;
  absl::flat_hash_map<NodeId, TimeInterval> unlisted_times_;
  absl::flat_hash_map<BlockKey, Block> blocks_;
  TimePoint watermark_drop_time_ = kDistantPast;
  TimePoint apply_time_ = kDistantPast;
  TimePoint expiry_check_time_ = kDistantPast;
};

}  // namespace localemix
