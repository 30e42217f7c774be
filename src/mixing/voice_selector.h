#pragma once

#include <vector>

#include "mixing/voice_limiter.h"

namespace localemix {

// The columns of a scene that one listener hears.
struct VoiceSelection {
  std::span<const uint32_t> columns;  // Ascending.
  const ColumnVolumes& volumes;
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
  // Returns the columns that may call for notices.
  std::span<const uint32_t> SetVolumes(const Scene& scene, const MixListener& listener);
  bool IsInRange(const Scene& scene, uint32_t column, const MixListener& listener) const;
  // Whether an earlier pose of the listener is in range, if the speaker's has that stale `margin`.
  bool IsNearPastPose(const Scene& scene, uint32_t column, const MixListener& listener,
                      float margin) const;
  void ReportOmissions(const Scene& scene, uint32_t column, const MixListener& listener) const;

  const MixContext& context_;
  float range_ = 0;  // Less the listener's stale margin.
  // A voice that relies on IsNearPastPose can leave the range within kMaxStaleSendDelay.
  bool has_marginal_voice_ = false;
  VoiceLimiter limiter_;
  ColumnVolumes volumes_;
  std::vector<uint32_t> columns_;
  std::vector<uint32_t> near_columns_;
  std::vector<uint32_t> remaining_columns_;
  std::vector<uint32_t> excluded_tags_;
};

}  // namespace localemix
