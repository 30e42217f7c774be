#include "checker/mix_sampler.h"

namespace localemix {
namespace {

constexpr Duration kCandidatePause = 5s;
// An excerpt with more voices is kept with a proportionally lower probability, which bounds the
// expected cost of decoding.
constexpr double kVoiceBudget = 24;

bool IsConsecutive(const PlayedMix& first, const PlayedMix& second) {
  // The reference decoders would lack the frames of a mix that the mixer has dropped.
  return !second.starts_spurt && second.fencing_token == first.fencing_token &&
         second.mix_sequence == first.mix_sequence + 1 &&
         second.play_time <= first.play_time + first.duration + kFrameDuration;
}

}  // namespace

void MixSampler::AddMix(const PlayedMix& mix) {
  if (mix.play_time < next_start_) return;
  if (candidate_.empty() || !IsConsecutive(candidate_.back().mix, mix)) {
    candidate_.clear();
    candidate_length_ = {};
  }
  candidate_.push_back({mix, {mix.payload.begin(), mix.payload.end()}});
  candidate_.back().mix.payload = {};
  candidate_length_ += mix.duration;
  if (candidate_length_ < kExcerptLength) return;

  next_start_ = mix.play_time + kCandidatePause;
  const double cost = std::max(1.0, mix.frames.size() / kVoiceBudget);
  if (random_.DrawFraction() * cost * ++candidate_count_ < 1) excerpt_.swap(candidate_);
  candidate_.clear();
}

}  // namespace localemix
