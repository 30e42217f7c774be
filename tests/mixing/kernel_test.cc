#include "dsp/kernel.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include "base/random.h"
#include "tests/mixing/engine_harness.h"

namespace localemix {
namespace {

// Runs a test once for each instruction set that this processor supports.
class KernelTest : public testing::TestWithParam<int64_t> {
 protected:
  KernelTest() { hwy::SetSupportedTargetsForTest(GetParam()); }
  ~KernelTest() override { hwy::SetSupportedTargetsForTest(0); }

  float DrawValue() { return static_cast<float>(random.DrawFraction()) - 0.5F; }

  SparseGains DrawGains(double density) {
    SparseGains gains;
    for (size_t column = 0; column < kColumnCount; ++column) {
      const size_t bit_index = column % SparseGains::kBlockColumns;
      if (bit_index == 0)
        gains.blocks.push_back({.offset = static_cast<uint32_t>(gains.left.size())});
      if (random.DrawFraction() >= density) continue;
      gains.blocks.back().column_mask |= uint64_t{1} << bit_index;
      gains.left.push_back(DrawValue());
      gains.right.push_back(DrawValue());
    }
    return gains;
  }

  static constexpr size_t kColumnCount = 150;
  Random random{1};
};

TEST_P(KernelTest, MatchesAScalarMatrixProduct) {
  AlignedSamples samples(2 * kFrameSamples);
  // Half precision holds these values exactly.
  std::generate(samples.begin(), samples.end(),
                [&] { return std::round(1024 * DrawValue()) / 1024; });
  AlignedHalfSamples halves(samples.size());
  RoundToHalves(samples, halves.data());
  std::vector<Source> sources(kColumnCount);
  for (Source& source : sources) {
    const size_t offset = random() % (kFrameSamples / 2);
    source = {&samples[offset], random() % 4 == 0 ? nullptr : &halves[offset]};
  }
  const std::vector<SparseGains> gains = {DrawGains(0.5), DrawGains(0), DrawGains(1),
                                          DrawGains(0.05)};

  for (const size_t sample_count : {48, 96, 120, 192, 240, 384, 480, 960}) {
    const size_t stride = RoundUp(sample_count, kTileSamples);
    AlignedSamples output_values(2 * gains.size() * stride, 1);
    const MatrixView output{output_values.data(), stride};
    MultiplyGains(gains, sources, sample_count, output);
    for (size_t row = 0; row < 2 * gains.size(); ++row) {
      for (size_t index = 0; index < sample_count; ++index) {
        float expected = 1;
        for (size_t column = 0; column < kColumnCount; ++column) {
          expected += gains[row / 2].GetGains(column)[row % 2] * sources[column].samples[index];
        }
        ASSERT_NEAR(output.GetRow(row)[index], expected, 1e-5);
      }
    }
  }
}

TEST_P(KernelTest, EngineMixesExactlyTheSpeakersInRange) {
  EngineHarness harness;
  std::vector<Player*> players(70);
  for (Player*& player : players) {
    player = &harness.AddListener({100 * DrawValue(), 100 * DrawValue(), 20 * DrawValue()});
    player->is_talking = true;
    player->yaw_rate = 20 * DrawValue();
  }
  harness.RunFor(100ms);
  for (Player* listener : players) {
    for (const Player* speaker : players) {
      const bool is_in_range = GetLength(speaker->pose.position - listener->pose.position) <= 40;
      EXPECT_EQ(listener->recording.frames.contains(speaker->id),
                is_in_range && speaker != listener);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Targets, KernelTest,
                         testing::ValuesIn(hwy::SupportedAndGeneratedTargets()),
                         [](const auto& info) { return hwy::TargetName(info.param); });

}  // namespace
}  // namespace localemix
