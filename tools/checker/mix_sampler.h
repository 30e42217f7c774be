#pragma once

#include "base/random.h"
#include "checker/evidence.h"

namespace localemix {

struct StoredMix {
  PlayedMix mix;  // Its payload is empty.
  Bytes payload;
};

// Keeps one random excerpt of a listener's consecutive mixes, so that it can be decoded after the
// run. Decoding a crowd's voices during the run would stall the load generator.
class MixSampler {
 public:
  static constexpr Duration kExcerptLength = 560ms;

  explicit MixSampler(uint64_t seed) : random_(seed) {}

  void AddMix(const PlayedMix& mix);
  // Empty if no excerpt was kept.
  const std::vector<StoredMix>& GetExcerpt() const { return excerpt_; }

 private:
  Random random_;
  Duration next_start_{};
  uint64_t candidate_count_ = 0;
  Duration candidate_length_{};
  std::vector<StoredMix> candidate_;
  std::vector<StoredMix> excerpt_;
};

}  // namespace localemix
