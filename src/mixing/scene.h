#pragma once

#include <array>
#include <deque>
#include <vector>

#include "dsp/spatializer.h"
#include "mixing/listener.h"
#include "mixing/mix_context.h"
#include "mixing/segment_renderer.h"
#include "mixing/segment_resolver.h"
#include "mixing/speaker_sorter.h"

namespace localemix {

struct SceneSegment {
  const FrameRecord* frame = nullptr;
  uint32_t speaker_index = 0;  // Voice::active_index.
  CompactDelay age = 0;        // From the frame's capture until the mix's start time.
  // The highest age of the frame at its start, less its route's delay if that matters.
  CompactDelay max_wait = 0;
  uint8_t part_index = 0;
  Blend blend = Blend::kNone;
  uint8_t spurt_index = 0;
  bool needs_fade_in = false;  // Its listeners come out of silence in mid-speech.
  bool follows_cut = false;    // As in FrameRecord.

  // The age that its frame had in the mix in which it started.
  CompactDelay GetStartAge() const {
    return std::max(age - part_index * ToCompactDelay(kPartDuration), 0);
  }
};

// The RangeArrays tag of a speaker's frames. A collision only costs time.
constexpr uint32_t GetSpeakerTag(PlayerId speaker_id) {
  return static_cast<uint32_t>(ToInteger(speaker_id) ^ ToInteger(speaker_id) >> 32);
}

// The pose that the frame was sent with.
inline const VerifiedPose& GetOwnPose(const FrameRecord& frame) {
  return frame.has_later_pose ? frame.released->content.pose : frame.pose;
}

// The segments that a batch of nearby listeners with one window may hear. They are the columns of
// the batch's gain matrix, and every array is indexed by column.
struct Scene {
  MixWindow window;
  TimePoint oldest_position_time{};
  TimePoint oldest_frame_pose_time{};  // These two bound the times of the frames' own poses.
  TimePoint newest_frame_pose_time{};
  float max_speed = 0;  // The highest speed limit of a speaker.
  TimePoint oldest_capture_time{};
  TimePoint newest_capture_time{};
  bool has_block_fade = false;  // In any segment's frame.
  bool is_sorted = false;       // By a SpeakerSorter.
  std::vector<SceneSegment> segments;
  std::vector<Source> sources;  // Padded as SampleLayout describes.
  ColumnSet unrounded_columns;  // Those whose source has no mantissas.
  ColumnSet performer_columns;
  // Those with kUnusablePoseMargin, the capture times of the frames that start in them, and why.
  ColumnSet unusable_columns;
  TimeInterval unusable_captures;
  NoticeReason unusable_reason{};
  std::vector<uint32_t> loud_columns;  // Their reference distance exceeds the world's.
  // Only while the load limits the voices: those that count towards the limit. Voices have
  // different delays, so these are the ones that were talking at one instant.
  ColumnSet talking_columns;
  // These arrays may be longer than `segments`. A frame is irregular if it blocks a listener of the
  // batch, fades for a block, reports a gap or has expired.
  RangeArrays ranges;
  // How far each speaker can have moved since its frame's capture. Infinite for a performer.
  AlignedSamples refusal_margins;
  PositionArrays current_positions;   // Extrapolated to `current_time`. They decide the gains.
  PositionArrays previous_positions;  // As the previous mix had them, at `previous_time`.
  TimePoint current_time{};
  TimePoint previous_time{};
};

// Reuses its memory from one scene to the next.
class SceneBuilder {
 public:
  explicit SceneBuilder(const MixContext& context) : context_(context) {}

  // `listeners` have the same window and instance. The result is valid until the next call.
  const Scene& BuildScene(std::span<MixListener* const> listeners);

 private:
  void FindSpeakers(Vector3 center, float radius);
  void ResetColumns(size_t max_column_count);
  void AddSpeakers(std::span<const LocatedSpeaker> speakers, std::span<const LocatedSpeaker> next);
  void FindTalkingColumns();
  void AddResolved(uint32_t speaker_index, const ResolvedSpeaker& segments);
  void AddSegment(const FrameRecord& frame, const FrameSupplement& supplement,
                  uint32_t speaker_index, SegmentChoice choice, PoseMargins margins);
  void MarkUnusable(const ResolvedSegment& segment);
  void SetReach(size_t column, const VoiceReach& reach);
  bool BlocksAnyListener(const FrameRecord& frame) const;
  float BoundNoticeMargin(const FrameRecord& frame, float speaker_travel) const;
  void SetPositions(size_t column, const FrameRecord& frame, uint8_t part_index);

  const MixContext& context_;
  Scene scene_;
  std::vector<PlayerId> listener_ids_;
  std::vector<LocatedSpeaker> speakers_;
  InstanceId instance_{};
  float listener_speed_limit_ = 0;  // These three are the highest of the batch.
  float listener_speed_ = 0;
  float path_speed_ = 0;  // RecentPath::GetTopSpeed.
  SpeakerSorter sorter_;
  SegmentRenderer renderer_{context_.layout};
  SegmentResolver resolver_{context_};
};

}  // namespace localemix
