#pragma once

#include <array>

#include "mixing/listener.h"
#include "mixing/mix_context.h"

namespace localemix {

// The nearest 32 speakers are never refused. The surplus covers those who move or fall silent
// while their frames are on the way.
inline constexpr size_t kProtectedVoiceCount = 64;
// How far a notice reaches back before the oldest frame, to cover missing ones.
inline constexpr Duration kMaxRefusedGap = 200ms;

// One kRefusedForLoad notice. It stands for every frame that it covers, so the notices of an
// overloaded mixer do not grow with the crowd. Call its functions in the order of declaration.
class Refusal {
 public:
  // Covers the frames captured from `start` to `end`.
  Refusal(const MixContext& context, const MixListener& listener, TimePoint start, TimePoint end);

  // Counts a speaker in range who has talked for `spurt_index` frames before `capture_time`. Voices
  // have different delays, so only those count who were talking at one instant.
  void CountVoice(float distance, TimePoint capture_time, uint8_t spurt_index) {
    const Duration lead = capture_time - middle_;
    const bool was_talking = lead > -kFrameDuration && lead <= spurt_index * kFrameDuration;
    voice_counts_[static_cast<int>(distance * buckets_per_metre_)] += was_talking ? 1 : 0;
  }

  // Returns false if too few voices are counted to refuse any.
  bool ChooseDistance();
  void ClearVoices() { voice_counts_ = {}; }

  // The notice covers a speaker's frames if it was farther away than this at their capture.
  float GetKeptDistance() const { return kept_distance_; }
  void EmitNotice() const;

 private:
  static constexpr size_t kBucketCount = 40;

  const MixContext& context_;
  const MixListener& listener_;
  Notice notice_;
  TimePoint middle_ = notice_.start + (notice_.end - notice_.start) / 2;
  float buckets_per_metre_ = kBucketCount / context_.world.hearing_range;
  std::array<uint32_t, kBucketCount + 1> voice_counts_{};  // By distance.
  float kept_distance_ = INFINITY;
};

}  // namespace localemix
