#include "codec/tagged_codec.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>

#include "base/random.h"
#include "codec/segment.h"

namespace localemix {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr int kBlocksPerFrame = kFrameDuration / 1ms;
constexpr int kBlocksPerPart = kPartDuration / 1ms;
constexpr float kAmplitude = 1.0F / 512;
constexpr double kRoundingTolerance = 2e-6;

// Each probe reads the last sample before this many fifths of the mix.
constexpr std::array<int, 3> kProbeFifths = {3, 4, 5};
using Fingerprint = std::array<std::array<float, 2>, kProbeFifths.size()>;
static_assert(sizeof(Fingerprint) == kFingerprintSize);

uint64_t HashTag(FrameTag tag) {
  return HashInteger(ToInteger(tag.speaker_id)) + uint64_t{tag.sequence} * kBlocksPerFrame;
}

// Has a random sign, and a magnitude from kAmplitude / 2 to kAmplitude. The 12 bits of the
// crowd kernel hold it exactly.
float GetBlockValue(uint64_t tag_hash, int block_index) {
  constexpr uint32_t kSignAndMantissa = 0x807FE000;
  const auto bits = static_cast<uint32_t>(HashInteger(tag_hash + block_index));
  return std::bit_cast<float>((bits & kSignAndMantissa) | std::bit_cast<uint32_t>(kAmplitude / 2));
}

// Bounds the product of the tail's and the blend's weights over the samples that a probe can read.
std::pair<float, float> BoundWeight(const ManifestEntry& entry, float probe_ms, float length_ms) {
  const auto get_tail_weight = [&](float time_ms) {
    const float frame_time_ms = static_cast<float>(entry.part_index * kBlocksPerPart) + time_ms;
    return std::clamp(2 - frame_time_ms / kBlocksPerFrame, 0.0F, 1.0F);
  };
  const float delayed_ms = probe_ms - ToMilliseconds(kMaxEarCueDelay);
  const auto blend = static_cast<Blend>(entry.blend);
  const auto [lowest, highest] = std::minmax(
      {GetBlendWeight(blend, probe_ms / length_ms), GetBlendWeight(blend, delayed_ms / length_ms)});
  return {lowest * get_tail_weight(probe_ms), highest * get_tail_weight(delayed_ms)};
}

bool VerifyProbe(std::array<float, 2> actual, int probe_ms, int length_ms,
                 std::span<const ManifestEntry> manifest) {
  std::array<double, 2> expected{};
  std::array<double, 2> tolerance{};
  for (const ManifestEntry& entry : manifest) {
    const int block_index = entry.part_index * kBlocksPerPart + probe_ms - 1;
    double weight = 1;
    double weight_error = kRoundingTolerance;
    if (entry.blend != 0 || block_index >= kBlocksPerFrame) {
      const auto [lowest, highest] = BoundWeight(entry, probe_ms, length_ms);
      weight = (lowest + highest) / 2;
      weight_error += (highest - lowest) / 2;
    }
    const double value =
        GetBlockValue(HashTag({entry.speaker_id, entry.sequence}),
                      std::min(block_index, 2 * kBlocksPerFrame - 1 - block_index));
    const std::array<double, 2> values = {value * entry.gain_left, value * entry.gain_right};
    for (size_t channel = 0; channel < 2; ++channel) {
      expected[channel] += values[channel] * weight;
      tolerance[channel] += std::abs(values[channel]) * weight_error;
    }
  }
  return std::abs(actual[0] - expected[0]) <= tolerance[0] &&
         std::abs(actual[1] - expected[1]) <= tolerance[1];
}

}  // namespace

TaggedFrame MakeTaggedFrame(PlayerId speaker_id, uint32_t sequence) {
  TaggedFrame payload{};
  std::memcpy(payload.data(), &speaker_id, sizeof(speaker_id));
  std::memcpy(payload.data() + sizeof(speaker_id), &sequence, sizeof(sequence));
  return payload;
}

std::optional<FrameTag> ParseTaggedFrame(ByteView payload) {
  if (payload.size() != sizeof(TaggedFrame)) return std::nullopt;
  FrameTag tag;
  std::memcpy(&tag.speaker_id, payload.data(), sizeof(tag.speaker_id));
  std::memcpy(&tag.sequence, payload.data() + sizeof(tag.speaker_id), sizeof(tag.sequence));
  return tag;
}

void ExpandTaggedFrame(FrameTag tag, std::span<float> samples) {
  const uint64_t tag_hash = HashTag(tag);
  const size_t block_size = samples.size() / kBlocksPerFrame;
  for (int index = 0; index < kBlocksPerFrame; ++index) {
    std::fill_n(&samples[index * block_size], block_size, GetBlockValue(tag_hash, index));
  }
}

void EncodeTaggedMix(std::span<const float> samples, MutableByteView payload) {
  LOCALEMIX_CHECK(payload.size() >= kFingerprintSize);
  Fingerprint fingerprint;
  for (size_t index = 0; index < kProbeFifths.size(); ++index) {
    const size_t end = samples.size() / 5 * kProbeFifths[index];
    fingerprint[index] = {samples[end - 2], samples[end - 1]};
  }
  std::memcpy(payload.data(), &fingerprint, kFingerprintSize);
  std::fill(payload.begin() + kFingerprintSize, payload.end(), 0);
}

bool VerifyTaggedMix(ByteView payload, int slot_count, std::span<const ManifestEntry> manifest) {
  if (payload.size() < kFingerprintSize) return false;
  if (slot_count != 2 && slot_count != 4 && slot_count != 8) return false;
  Fingerprint fingerprint;
  std::memcpy(&fingerprint, payload.data(), kFingerprintSize);
  const int length_ms = static_cast<int>(slot_count * kSlotDuration / 1ms);
  for (size_t index = 0; index < kProbeFifths.size(); ++index) {
    const int probe_ms = length_ms / 5 * kProbeFifths[index];
    if (!VerifyProbe(fingerprint[index], probe_ms, length_ms, manifest)) return false;
  }
  return true;
}

}  // namespace localemix
