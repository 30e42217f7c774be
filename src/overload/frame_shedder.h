#pragma once

#include <bitset>
#include <cstdint>

#include "base/ids.h"
#include "base/time.h"
#include "overload/load_sample.h"
#include "overload/sample_window.h"

namespace localemix {

// In frames. It is shorter than the longest permitted gap, so every speaker stays audible.
inline constexpr uint32_t kSheddingPeriod = 64;

// Whether a mixer that sheds `shed_count` frames in each kSheddingPeriod drops this one. Each
// speaker loses one contiguous run, at a phase that all mixers share. So every copy of a frame gets
// the same decision, and a higher `shed_count` drops a superset.
constexpr bool IsFrameShed(PlayerId speaker_id, uint32_t sequence, uint32_t shed_count) {
  constexpr uint64_t kGoldenRatio = 0x9E3779B97F4A7C15;
  const auto phase = static_cast<uint32_t>(ToInteger(speaker_id) * kGoldenRatio >> 58);
  return (sequence + phase) % kSheddingPeriod < shed_count;
}

// Decides how many voice frames a mixer drops on arrival, once every cheaper reaction has failed.
// A mixer that instead skips late mixes has already paid for receiving, buffering and decoding
// their frames. See journal/frame-shedding.md. Not thread-safe.
class FrameShedder {
 public:
  // Call about every 100 ms. `has_lasting_queue`: a socket has a queue that is not draining.
  void AddSample(const LoadSample& sample, bool has_lasting_queue);

  // For IsFrameShed. 0 unless the mixer lacks CPU time.
  uint32_t GetShedCount() const;

 private:
  static constexpr size_t kSampleCount = 9;

  bool HasShortage(const LoadSample& sample) const;

  SampleWindow<double, kSampleCount> utilizations_;
  SampleWindow<double, kSampleCount>
      losses_;  // The share of each sample's time that was not mixed.
  std::bitset<kSampleCount> slow_samples_;
  double admitted_share_ = 1;
};

}  // namespace localemix
