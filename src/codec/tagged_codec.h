#pragma once

// A stand-in for Opus that makes the contents of a mix checkable. A frame's payload is a tag,
// which expands to deterministic samples. A mix's payload is a fingerprint of its samples.
//
// The samples are constant within each millisecond, and the fingerprint reads the last sample of
// three milliseconds that follow the gain ramp. Neither ramps nor ear cues change those samples.
// The amplitude is so low that 10,000 voices leave the limiter's gain at 1.

#include <array>
#include <optional>
#include <span>

#include "protocol/media.h"

namespace localemix {

// As large as an Opus frame at 32 kbit/s, so that traffic figures hold for both codecs.
using TaggedFrame = std::array<uint8_t, 80>;

struct FrameTag {
  PlayerId speaker_id{};
  uint32_t sequence = 0;
  bool operator==(const FrameTag&) const = default;
};

// `sequence` is the one that the frame is sent with.
TaggedFrame MakeTaggedFrame(PlayerId speaker_id, uint32_t sequence);
std::optional<FrameTag> ParseTaggedFrame(ByteView payload);
// Fills `samples`, which holds 20 ms of mono at a multiple of 1 kHz.
void ExpandTaggedFrame(FrameTag tag, std::span<float> samples);

inline constexpr size_t kFingerprintSize = 24;

// Writes the fingerprint of 5, 10 or 20 ms of interleaved stereo `samples` to `payload`, which
// holds at least kFingerprintSize bytes, and pads it with zeros.
void EncodeTaggedMix(std::span<const float> samples, MutableByteView payload);

// True if `payload` is the fingerprint of a mix of `slot_count` slots that holds exactly the
// segments of `manifest`. The tolerance is 2e-6 of the summed gains, plus 2-9% of the gain of each
// blended or tail segment, whose weight an ear cue may delay.
bool VerifyTaggedMix(ByteView payload, int slot_count, std::span<const ManifestEntry> manifest);

}  // namespace localemix
