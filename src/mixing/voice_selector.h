#pragma once

#include <vector>

#include "mixing/voice_limiter.h"

namespace localemix {

// The columns of a scene that one listener hears.
struct VoiceSelection {
  const ColumnSet& columns;
  size_t voice_count = 0;  // Of `columns`.
  // By column, and padded like the scene's arrays. Empty if every heard column has the volume 1.
  std::span<const float> volumes;
  size_t refused_count = 0;
  std::optional<MixRefusal> refusal;
};

// Applies the range, blocks, volumes and load limits, and reports the omissions that they cause.
class VoiceSelector {
 public:
  explicit VoiceSelector(const MixContext& context) : context_(context) {}

  // The result is valid until the next call.
  VoiceSelection SelectVoices(const Scene& scene, MixListener& listener);
  // Returns at most `max_count` columns of the last selection within `radius` metres, ascending.
  std::span<const uint32_t> ListNearColumns(const Scene& scene, float radius, size_t max_count);
  // Until when the columns of the last selection count as in range, even if their poses turn stale.
  TimePoint FindRangeExpiry(const Scene& scene, const MixListener& listener) const;

 private:
  RangeQuery MakeQuery(const Scene& scene, const MixListener& listener);
  // Decides a column that the SIMD pass has left. Returns false if it is out of range.
  bool ResolveColumn(const Scene& scene, uint32_t column, const MixListener& listener);
  // Reports the undecided columns that are not heard. A refusal covers those beyond
  // `kept_distance`.
  void ReportExclusions(const Scene& scene, const MixListener& listener, float kept_distance) const;
  void SetVolume(uint32_t column, float volume);
  // Whether an earlier pose of the listener is in range, if the speaker's has that stale `margin`.
  // `is_near` tells whether the newest pose would be in range without that margin.
  bool IsNearPastPose(const FrameRecord& frame, bool is_near, const MixListener& listener,
                      float margin) const;

  const MixContext& context_;
  float range_ = 0;  // Less the listener's stale margin.
  // A voice that relies on IsNearPastPose can leave the range within kMaxStaleSendDelay.
  bool has_marginal_voice_ = false;
  VoiceLimiter limiter_;
  HeardColumns heard_;
  AlignedSamples volumes_;
  BoundedVector<RangeWitness, 4> witnesses_;
  std::vector<uint32_t> near_columns_;
  std::vector<uint32_t> remaining_columns_;
  std::vector<uint32_t> excluded_tags_;
};

}  // namespace localemix
