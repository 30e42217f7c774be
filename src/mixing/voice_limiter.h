#pragma once

#include <optional>
#include <vector>

#include "mixing/scene.h"

namespace localemix {

// Shrinks a listener's hearing radius to a number of voices. Performers are exempt.
class VoiceLimiter {
 public:
  // Erases the refused columns from `heard`. Returns nullopt if there are none and the listener's
  // DecodeRadius has skipped no frame.
  std::optional<MixRefusal> RefuseFarthest(const Scene& scene, const MixListener& listener,
                                           float hearing_range, size_t voice_limit,
                                           HeardColumns& heard);
  // The last refusal covers every speaker who was farther from the listener's present position.
  float GetKeptDistance() const { return kept_distance_; }

 private:
  struct RankedVoice {
    float distance = 0;
    float min_distance = 0;      // A lower bound for the speaker's position at the frame's capture.
    uint32_t speaker_index = 0;  // Breaks ties alike in every mix.
    uint32_t column = 0;
  };

  void AddVoice(const Scene& scene, const HeardColumns& heard, uint32_t column);
  // Moves the `count` of `voices_` with the lowest `key` to its front, and returns the next `key`.
  float PartitionVoices(size_t count, float RankedVoice::*key);

  ColumnSet candidates_;
  std::vector<RankedVoice> voices_;
  float kept_distance_ = 0;
};

}  // namespace localemix
