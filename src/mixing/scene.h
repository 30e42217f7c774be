#pragma once

#include <array>
#include <deque>
#include <vector>

#include "mixing/listener.h"
#include "mixing/mix_context.h"
#include "mixing/segment_selection.h"
#include "mixing/spatializer.h"

namespace localemix {

struct SceneSegment {
  const FrameRecord* frame = nullptr;
  uint32_t speaker_index = 0;  // Speaker::active_index.
  CompactDelay age = 0;        // From the frame's capture until the mix's start time.
  uint8_t part_index = 0;
  Blend blend = Blend::kNone;
};

// The RangeArrays tag of a frame that blocks somebody, reports a gap or has expired.
inline constexpr uint32_t kIrregularTag = 0;
// The tag of the speaker's other frames. A collision only costs time.
constexpr uint32_t GetSpeakerTag(PlayerId speaker_id) {
  return static_cast<uint32_t>(ToInteger(speaker_id) ^ ToInteger(speaker_id) >> 32);
}

// The segments that a batch of nearby listeners with one window may hear. They are the columns of
// the batch's gain matrix, and every array is indexed by column.
struct Scene {
  MixWindow window;
  TimePoint oldest_gap_start{};
  TimePoint oldest_capture_time{};
  TimePoint newest_capture_time{};
  bool needs_fade_in = false;  // The listeners come out of silence in mid-speech.
  std::vector<SceneSegment> segments;
  std::vector<Source> sources;  // Padded as SampleLayout describes.
  // These arrays may be longer than `segments`.
  RangeArrays ranges;
  PositionArrays current_positions;   // Extrapolated to `current_time`. They decide the gains.
  PositionArrays previous_positions;  // As the previous mix had them, at `previous_time`.
  TimePoint current_time{};
  TimePoint previous_time{};
};

// Fades in the first 2 ms of `samples`.
void FadeIn(SampleLayout layout, float* samples);

// Reuses its memory from one scene to the next.
class SceneBuilder {
 public:
  explicit SceneBuilder(const MixContext& context) : context_(context) {}

  // `listeners` have the same window and instance. The result is valid until the next call.
  const Scene& BuildScene(std::span<MixListener* const> listeners);

 private:
  // Before the segment comes room for the whole previous part.
  static constexpr size_t kRenderOffset = kFrameSamples / kPartsPerFrame;
  struct alignas(kMaxLanes * sizeof(float)) RenderBuffer {
    std::array<float, kRenderOffset + kFrameSamples> samples{};
  };

  void ResetColumns(size_t max_column_count);
  void AddSpeakers();
  void AddFromBuffer(const Speaker& speaker);
  void AddSegment(const FrameRecord& frame, uint32_t speaker_index, SegmentChoice choice);
  void SetPositions(size_t column, const FrameRecord& frame, uint8_t part_index);
  Source PrepareSource(const FrameRecord& frame, uint32_t speaker_index, SegmentChoice choice);
  const float* RenderSamples(const float* frame_samples, SegmentChoice choice);

  const MixContext& context_;
  Scene scene_;
  std::vector<uint32_t> speaker_indices_;
  std::vector<FrameRecord> records_;  // Those that differ from the table's.
  InstanceId instance_{};
  float max_listener_speed_ = 0;
  size_t part_size_ = context_.layout.CountSamples(kPartDuration);
  std::deque<RenderBuffer> render_buffers_;
  size_t rendered_count_ = 0;
};

}  // namespace localemix
