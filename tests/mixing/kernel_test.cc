#include "mixing/kernel.h"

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

  Random random{1};
};

TEST_P(KernelTest, MatchesAScalarMatrixProduct) {
  constexpr size_t kColumnCount = 41;
  constexpr size_t kSampleCount = 120;
  AlignedSamples samples(kFrameSamples);
  std::generate(samples.begin(), samples.end(), [&] { return DrawValue(); });
  std::vector<const float*> sources(kColumnCount);
  for (const float*& source : sources) source = &samples[random() % (kFrameSamples / 2)];

  for (size_t row_count = 2; row_count <= kMaxKernelRows; row_count += 2) {
    AlignedSamples gain_values(row_count * RoundUp(kColumnCount, kMaxLanes));
    AlignedSamples output_values(row_count * RoundUp(kSampleCount, kTileSamples), NAN);
    const MatrixView gains{gain_values.data(), gain_values.size() / row_count};
    const MatrixView output{output_values.data(), output_values.size() / row_count};
    EXPECT_FALSE(MultiplyGains(gains, row_count, sources, kSampleCount, output));

    for (size_t count = 0; count < kColumnCount; ++count) {
      gains.GetRow(count % row_count)[random() % kColumnCount] = DrawValue();
    }
    ASSERT_TRUE(MultiplyGains(gains, row_count, sources, kSampleCount, output));
    for (size_t row = 0; row < row_count; ++row) {
      for (size_t index = 0; index < kSampleCount; ++index) {
        float expected = 0;
        for (size_t column = 0; column < kColumnCount; ++column) {
          expected += gains.GetRow(row)[column] * sources[column][index];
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
