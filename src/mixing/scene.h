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
  PlayerId speaker_id{};
  const Speaker* speaker = nullptr;
  const BufferedFrame* frame = nullptr;
  uint32_t speaker_index = 0;  // Speaker::active_index.
  float stale_margin = 0;
  CompactDelay age = 0;  // From the frame's capture until the mix's start time.
  uint8_t part_index = 0;
  Blend blend = Blend::kNone;
  uint8_t level = 0;
  uint8_t spurt_index = 0;
  uint16_t rotation = 0;  // Counts the speaker's frames from an arbitrary origin.
  bool is_performer = false;
  bool is_ordinary = true;  // The frame blocks nobody, reports no gap and has not expired.
};

// The segments that a batch of nearby listeners with one window may hear. They are the columns of
// the batch's gain matrix, and every array is indexed by column.
struct Scene {
  MixWindow window;
  TimePoint oldest_capture_time{};
  std::vector<SceneSegment> segments;
  std::vector<const float*> sources;  // Padded as SampleLayout describes.
  // These arrays may be longer than `segments`.
  AlignedSamples notice_margins;
  PositionArrays reported_positions;  // They decide the range.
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
  // Before the segment comes room for the whole previous part.
  static constexpr size_t kRenderOffset = kFrameSamples / kPartsPerFrame;
  struct alignas(kMaxLanes * sizeof(float)) RenderBuffer {
    std::array<float, kRenderOffset + kFrameSamples> samples{};
  };

  void AddSpeakers();
  void AddSegment(const Speaker& speaker, SegmentChoice choice);
  void AddPositions(const Speaker& speaker, SegmentChoice choice, const VerifiedPose& pose);
  const float* PrepareSamples(const float* frame_samples, SegmentChoice choice);

  const MixContext& context_;
  Scene scene_;
  std::vector<const Speaker*> speakers_;
  InstanceId instance_{};
  float max_listener_speed_ = 0;
  size_t part_size_ = context_.layout.CountSamples(kPartDuration);
  std::deque<RenderBuffer> render_buffers_;
  size_t rendered_count_ = 0;
};

}  // namespace localemix
