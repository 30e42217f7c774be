#pragma once

#include <array>
#include <deque>
#include <vector>

#include "mixing/mix_context.h"
#include "mixing/segment_selection.h"

namespace localemix {

// What a frame's pose leaves uncertain about its speaker's position, in metres.
struct PoseMargins {
  float stale = 0;   // GetStaleMargin.
  float travel = 0;  // From the earliest position that decides whether the frame is required.
};

struct ResolvedSegment {
  FrameRecord frame;
  SegmentChoice choice;
  PoseMargins margins;
  Source source;
};
using ResolvedSpeaker = BoundedVector<ResolvedSegment, 2>;

// Fades in the first 2 ms of `samples`.
void FadeIn(SampleLayout layout, float* samples);

// Finds the segments of a speaker whose FrameRecord does not suffice, and renders those that are
// faded or reach the tail. That takes about 50 times as long as reading the record.
class SegmentResolver {
 public:
  explicit SegmentResolver(const MixContext& context) : context_(context) {}

  // The result is valid until ClearSpeakers. In a first window, the caller applies `follows_gap`.
  const ResolvedSpeaker& ResolveSpeaker(const Voice& voice, const MixWindow& window);
  void ClearSpeakers() { speaker_count_ = rendered_count_ = 0; }

 private:
  // Before the segment comes room for the whole previous part.
  static constexpr size_t kRenderOffset = kFrameSamples / kPartsPerFrame;

  const float* RenderSamples(const float* frame_samples, SegmentChoice choice, int length);

  const MixContext& context_;
  size_t part_size_ = context_.layout.CountSamples(kPartDuration);
  std::deque<ResolvedSpeaker> speakers_;
  size_t speaker_count_ = 0;
  std::vector<AlignedSamples> render_buffers_;
  size_t rendered_count_ = 0;
};

// Returns the part of a speaker's last frame that a mix reads in place, or kSilentPart. Returns
// nullopt if the speaker needs a SegmentResolver.
inline std::optional<uint8_t> FindPlainPart(const FrameRecord& last, const MixWindow& window,
                                            TimePoint now) {
  const std::optional<uint8_t> part = SelectSinglePart(last, window);
  if (!part || part == kSilentPart) return part;
  return IsInsideFrame(*part, window) && now - last.pose.time <= kStaleAge ? part : std::nullopt;
}

}  // namespace localemix
