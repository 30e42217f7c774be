#include "codec/tagged_codec.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "codec/segment.h"

namespace localemix {
namespace {

using Manifest = std::vector<ManifestEntry>;

Manifest MakeManifest(size_t speaker_count) {
  Random random(speaker_count);
  Manifest manifest;
  for (size_t index = 0; index < speaker_count; ++index) {
    const auto gain = static_cast<float>(0.02 + 0.1 * random.DrawFraction());
    manifest.push_back({.speaker_id = PlayerId{index},
                        .sequence = static_cast<uint32_t>(random()),
                        .gain_left = gain,
                        .gain_right = gain / 2});
  }
  return manifest;
}

Bytes MixManifest(const Manifest& manifest, int slot_count) {
  std::vector<float> frame(kFrameSamples);
  std::vector<float> segment(slot_count * kSlotSamples);
  std::vector<float> mix(2 * segment.size());
  for (const ManifestEntry& entry : manifest) {
    ExpandTaggedFrame(ParseTaggedFrame(MakeTaggedFrame(entry.speaker_id, entry.sequence)).value(),
                      frame);
    RenderSegment(frame, entry.part_index, static_cast<Blend>(entry.blend), segment);
    for (size_t index = 0; index < segment.size(); ++index) {
      mix[2 * index] += entry.gain_left * segment[index];
      mix[2 * index + 1] += entry.gain_right * segment[index];
    }
  }
  Bytes payload(kFingerprintSize);
  EncodeTaggedMix(mix, payload);
  return payload;
}

TEST(TaggedCodecTest, DetectsOneWrongFrameInACrowd) {
  const std::vector<void (*)(Manifest&)> faults = {
      [](Manifest& mixed) { mixed.pop_back(); },
      [](Manifest& mixed) { mixed.push_back(mixed.front()); },
      [](Manifest& mixed) { ++mixed.back().sequence; },
      [](Manifest& mixed) { ++mixed.back().part_index; },
      [](Manifest& mixed) { mixed.back().blend = ToInteger(Blend::kFadeOut); },
      [](Manifest& mixed) { mixed.back().speaker_id = PlayerId{1 << 20}; },
      [](Manifest& mixed) { mixed.back().gain_right *= 1.03F; },
      [](Manifest& mixed) { std::swap(mixed.back().gain_left, mixed.back().gain_right); },
  };
  for (const size_t speaker_count : {1, 40, 2800}) {
    for (const int slot_count : {2, 4, 8}) {
      const Manifest manifest = MakeManifest(speaker_count);
      EXPECT_TRUE(VerifyTaggedMix(MixManifest(manifest, slot_count), slot_count, manifest));
      for (size_t index = 0; index < faults.size(); ++index) {
        Manifest mixed = manifest;
        faults[index](mixed);
        EXPECT_FALSE(VerifyTaggedMix(MixManifest(mixed, slot_count), slot_count, manifest))
            << "fault " << index << ", " << speaker_count << " speakers";
      }
    }
  }
}

TEST(TaggedCodecTest, VerifiesBlendedAndTailSegments) {
  for (const Blend blend : {Blend::kNone, Blend::kFadeOut, Blend::kFadeIn}) {
    for (uint8_t part_index = 0; part_index < 2 * kPartsPerFrame; ++part_index) {
      Manifest manifest = MakeManifest(1);
      manifest[0].part_index = part_index;
      manifest[0].blend = ToInteger(blend);
      EXPECT_TRUE(VerifyTaggedMix(MixManifest(manifest, 2), 2, manifest));
      EXPECT_FALSE(VerifyTaggedMix(MixManifest({}, 2), 2, manifest));
    }
  }
}

TEST(TaggedCodecTest, RejectsMalformedPayloads) {
  EXPECT_FALSE(ParseTaggedFrame(Bytes(5)));
  EXPECT_FALSE(VerifyTaggedMix(Bytes(5), 8, {}));
  EXPECT_FALSE(VerifyTaggedMix(Bytes(kFingerprintSize), 3, {}));
  EXPECT_FALSE(VerifyTaggedMix(Bytes(kFingerprintSize, 0xFF), 8, MakeManifest(1)));  // NaN.
}

}  // namespace
}  // namespace localemix
