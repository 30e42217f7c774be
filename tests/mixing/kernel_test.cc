#include <gtest/gtest.h>
#include <hwy/targets.h>

#include "base/random.h"
#include "dsp/spatializer.h"
#include "tests/mixing/engine_harness.h"

namespace localemix {
namespace {

// Runs a test once for each instruction set that this processor supports.
class KernelTest : public testing::TestWithParam<int64_t> {
 protected:
  KernelTest() { hwy::SetSupportedTargetsForTest(GetParam()); }
  ~KernelTest() override { hwy::SetSupportedTargetsForTest(0); }

  float DrawValue() { return static_cast<float>(random.DrawFraction()) - 0.5F; }

  // Gives each column of the row a gain with the probability `density`.
  void DrawGains(GainMatrix& gains, size_t row, double density) {
    for (size_t column = 0; column < kColumnCount; ++column) {
      if (random.DrawFraction() >= density) continue;
      const size_t block = column / kBlockColumns;
      const size_t offset = column % kBlockColumns;
      gains.GetHeaders(block)[row].column_mask |= uint64_t{1} << offset;
      gains.GetHeaders(block)[row].step = 1e-5F * static_cast<float>(block + 1);
      GainMatrix::BlockMantissas& mantissas = gains.GetMantissas(block)[row];
      mantissas.left[offset] = static_cast<int16_t>(2 * kMaxGainMantissa * DrawValue());
      mantissas.right[offset] = static_cast<int16_t>(2 * kMaxGainMantissa * DrawValue());
    }
  }

  template <typename Generator>
  void SetSource(size_t column, const Generator& generate_sample) {
    const std::span frame(&samples[column * kFrameSamples], kFrameSamples);
    std::ranges::generate(frame, generate_sample);
    int16_t* frame_mantissas = &mantissas[column * kFrameSamples];
    sources[column] = {frame.data(), frame_mantissas, QuantizeSamples(frame, frame_mantissas)};
  }

  // The output must have started at 1.
  void VerifyProduct(const GainProduct& product, double tolerance) const {
    for (size_t row = 0; row < 2 * product.gains.GetRowCount(); ++row) {
      for (size_t index = 0; index < product.sample_count; ++index) {
        double expected = 1;
        for (size_t column = 0; column < kColumnCount; ++column)
          expected +=
              product.gains.GetGains(row / 2, column)[row % 2] * sources[column].samples[index];
        ASSERT_NEAR(product.output[row * product.sample_count + index], expected, tolerance);
      }
    }
  }

  void VerifyProducts(const GainMatrix& gains, const GainMatrix& changes, double tolerance) const {
    for (const size_t sample_count : {120, 240, 480, 960}) {
      const size_t padded_count = RoundUp(sample_count, kTileSamples);
      AlignedSamples channels(2 * gains.GetRowCount() * padded_count, 1);
      AlignedSamples ramps = channels;
      const GainProduct steady{gains, padded_count, channels.data()};
      const GainProduct ramp{changes, sample_count * 2 / 5, ramps.data()};
      MultiplyGains(sources, steady, ramp);
      VerifyProduct(steady, tolerance);
      VerifyProduct(ramp, tolerance);
    }
  }

  void VerifyRandomProducts(double tolerance) {
    constexpr std::array kDensities = {0.5, 0.0, 1.0, 0.05};
    GainMatrix gains;
    gains.Reset(kDensities.size(), kColumnCount);
    GainMatrix changes = gains;
    for (size_t row = 0; row < kDensities.size(); ++row) {
      DrawGains(gains, row, kDensities[row]);
      DrawGains(changes, row, kDensities[row] / 2);
    }
    VerifyProducts(gains, changes, tolerance);
  }

  static constexpr size_t kColumnCount = 151;
  Random random{1};
  AlignedSamples samples = AlignedSamples(kColumnCount * kFrameSamples);
  AlignedVector<int16_t> mantissas = AlignedVector<int16_t>(samples.size());
  std::vector<Source> sources{kColumnCount};
};

TEST_P(KernelTest, MatchesAScalarMatrixProduct) {
  // 12 bits hold these values exactly, although the columns have different steps.
  for (size_t column = 0; column < kColumnCount; ++column) {
    const auto amplitude = static_cast<float>(1024 >> column % 5);
    SetSource(column, [&] { return std::round(amplitude * DrawValue()) / 1024; });
  }
  VerifyRandomProducts(1e-5);
}

TEST_P(KernelTest, RoundingErrorScalesWithTheLevelOfTheSamples) {
  for (const float amplitude : {1.0F, 1e-2F}) {
    for (size_t column = 0; column < kColumnCount; ++column)
      SetSource(column, [&] { return amplitude * DrawValue(); });
    VerifyRandomProducts(1e-3 * amplitude);
  }
}

TEST_P(KernelTest, LargestMantissasDoNotOverflow) {
  GainMatrix gains;
  gains.Reset(1, kColumnCount);
  gains.GetHeaders(0)[0] = {UINT64_MAX, 1e-6F};
  gains.GetMantissas(0)->left.fill(kMaxGainMantissa);
  gains.GetMantissas(0)->right.fill(-kMaxGainMantissa);
  for (size_t column = 0; column < kColumnCount; ++column)
    SetSource(column, [] { return std::nextafter(1.0F, 0.0F); });
  VerifyProducts(gains, gains, 1e-5);
}

TEST_P(KernelTest, SamplesFarAboveFullScaleGetNoMantissas) {
  SetSource(0, [] { return 3.0F; });
  EXPECT_EQ(sources[0].step, 0);
}

TEST_P(KernelTest, RoundedGainsKeepLevelAndDirection) {
  constexpr size_t kCount = 32 * kBlockColumns;
  PositionArrays positions;
  positions.Resize(kCount);
  for (size_t column = 0; column < kCount; ++column)
    positions.SetPosition(column, {80 * DrawValue(), column % 4 == 0 ? 0 : 40 * DrawValue(), 0});
  const WorldSettings world;
  const ColumnVolumes volumes{kCount, AlignedSamples(kCount, 1)};
  // The listener has turned around.
  const GainQuery query{world, {{}, positions}, {{.right_x = -1}, positions}, volumes};
  std::vector<ColumnGains> expected;
  ComputeGains(query, expected);
  GainMatrix gains;
  gains.Reset(1, kCount);
  GainMatrix changes = gains;
  std::vector<ColumnGains> unrounded;
  ComputeCrowdGains(query, std::vector<uint64_t>(CountBlocks(kCount), 1), {gains, changes},
                    unrounded);

  EXPECT_LT(unrounded.size(), kCount / 3);
  for (const auto& [column, exact, change] : expected) {
    const auto [left, right] = gains.GetGains(0, column);
    if (const auto entry = std::ranges::find(unrounded, column, &ColumnGains::column);
        entry != unrounded.end()) {
      EXPECT_FLOAT_EQ(entry->gains[0], exact[0]);
      EXPECT_EQ(left + right, 0);
      continue;
    }
    EXPECT_NE(column % kBlockColumns, 0);
    const float shift_share = 0.1F / GetLength(positions.GetPosition(column));
    const float pan = (right - left) / (right + left);
    EXPECT_NEAR(std::hypot(left, right) / std::hypot(exact[0], exact[1]), 1, shift_share);
    EXPECT_NEAR(pan, (exact[1] - exact[0]) / (exact[1] + exact[0]), shift_share);
    EXPECT_LE(std::abs(pan), 0.600001F);
    EXPECT_NEAR(changes.GetGains(0, column)[0], change[0], 0.02 * std::max(left + right, 0.15F));
  }
}

TEST_P(KernelTest, LeavesExactlyTheUnrefutedColumnsBeyondTheRange) {
  constexpr size_t kCount = 1001;
  RangeArrays ranges;
  ranges.Resize(RoundUp(kCount, kMaxLanes));
  const std::array<RangeWitness, 2> witnesses{{{{}, 0, 0.1F, 10}, {{1, 0, 0}, 0.1F, 0.2F}}};
  const RangeQuery query{.range = 40,
                         .outer_range = 40,
                         .notice_radius = 48,
                         .witness_range = 40,
                         .witnesses = witnesses};
  std::vector<uint32_t> expected;
  for (uint32_t column = 0; column < kCount; ++column) {
    const Vector3 position{(column % 2 == 0 ? 1.0F : -1.0F) * (41 + 6 * DrawValue()), 0, 0};
    const Vector3 frame_position = position + Vector3{DrawValue(), DrawValue(), 0};
    const float age = 0.15F + 0.3F * DrawValue();
    const bool starts_frame = column % 5 != 0;
    ranges.positions.SetPosition(column, position);
    ranges.frame_positions.SetPosition(column, frame_position);
    ranges.capture_ages[column] = age;
    ranges.frame_margins[column] = starts_frame ? 0 : -INFINITY;
    const bool is_refuted =
        GetLength(frame_position) > 40 + 10 * std::max(age - 0.1F, 0.0F) ||
        (age >= 0.1F && age <= 0.2F && GetLength(frame_position - Vector3{1, 0, 0}) > 40);
    if (GetLength(position) > 40 && starts_frame && !is_refuted) expected.push_back(column);
  }
  const size_t size = ranges.tags.size();
  ColumnVolumes volumes{kCount, AlignedSamples(size), AlignedSamples(size)};
  std::vector<uint32_t> remaining(size);
  remaining.resize(ClassifyColumns(ranges, query, volumes, remaining.data()));
  ASSERT_GT(expected.size(), 20);
  EXPECT_EQ(remaining, expected);
}

TEST_P(KernelTest, ReducesOverTheHeardColumnsOnly) {
  constexpr size_t kSize = 3 * kMaxLanes;
  ColumnVolumes volumes{kSize, AlignedSamples(kSize), AlignedSamples(kSize)};
  std::array<AlignedSamples, 3> arrays;
  for (size_t column = 0; column < kSize; ++column) {
    const auto value = static_cast<float>(column);
    volumes.volumes[column] = column % 4 == 1 ? 1 : 0;
    volumes.distances[column] = value;
    arrays[0].push_back(value);
    arrays[1].push_back(-value);
    arrays[2].push_back(0.5F);
  }
  EXPECT_EQ(FindHeardMaxima(volumes, arrays), (std::array<float, 3>{45, -1, 0.5F}));
  EXPECT_EQ(FindMaxDistance(volumes, arrays[2], 41), 37.5F);
  EXPECT_EQ(FindRankedValue(arrays[0], 20), 19);
  EXPECT_EQ(MuteColumnsBeyond(arrays[2], 20.5F, volumes), 6);
  EXPECT_EQ(FindHeardMaxima(volumes, arrays)[0], 21);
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
