#pragma once

// Joins parts of an interleaved stereo signal at kSampleRate. A length counts the samples of one
// channel.

#include <span>

#include "protocol/media.h"

namespace localemix {

inline constexpr size_t kOutputChannels = 2;
inline constexpr size_t kMaxPitchPeriod = kSampleRate / 66;

// Makes `target` start as `source`, and fade to its own samples by the end of the shorter of them.
void CrossFade(std::span<const float> source, std::span<float> target);

// Finds whole pitch periods of at most `max_length` at the start of `samples`, and cross-fades so
// that the caller can skip them. Returns their length. The result is 0 only if no period matches
// and a larger `max_length` or more samples could reveal one.
size_t SplicePitchPeriods(std::span<float> samples, size_t max_length);

}  // namespace localemix
