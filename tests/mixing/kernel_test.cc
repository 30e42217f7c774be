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

  // The rows of a product, by block.
  using GainMatrix = std::array<std::vector<GainRow>, 3>;

  // Gives each column of the mix a gain with the probability `density`.
  void DrawGains(GainMatrix& gains, uint32_t mix_index, double density) {
    for (size_t block = 0; block < gains.size(); ++block) {
      GainRow row{.step = 1e-5F * static_cast<float>(block + 1), .mix_index = mix_index};
      for (size_t offset = 0; offset < kBlockColumns; ++offset) {
        if (block * kBlockColumns + offset >= kColumnCount || random.DrawFraction() >= density)
          continue;
        row.column_mask |= uint64_t{1} << offset;
        row.left[offset] = static_cast<int16_t>(2 * kMaxGainMantissa * DrawValue());
        row.right[offset] = static_cast<int16_t>(2 * kMaxGainMantissa * DrawValue());
      }
      if (row.column_mask != 0) gains[block].push_back(row);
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
  void VerifyProduct(const GainMatrix& gains, ProductRate rate, const MixBuffers& output,
                     double tolerance) const {
    for (size_t index = 0; index < output.sample_count; ++index) {
      std::array<double, 2 * kMixCount> expected{};
      for (size_t column = 0; column < kColumnCount; ++column) {
        const float* source = sources[column].samples;
        const double sample = rate == ProductRate::kFull
                                  ? source[index]
                                  : (source[2 * index] + source[2 * index + 1]) / 2;
        for (const GainRow& row : gains[column / kBlockColumns]) {
          for (const size_t ear : {0, 1})
            expected[2 * row.mix_index + ear] += row.GetGains(column % kBlockColumns)[ear] * sample;
        }
      }
      for (size_t channel = 0; channel < expected.size(); ++channel)
        ASSERT_NEAR(output.samples[channel * output.stride + index], 1 + expected[channel],
                    tolerance);
    }
  }

  void VerifyProducts(const GainMatrix& gains, const GainMatrix& changes, double tolerance,
                      ProductRate rate = ProductRate::kFull) const {
    const auto get_block = [&](size_t block) {
      if (block == gains.size()) return SourceBlock{};
      const size_t size = std::min(kColumnCount - block * kBlockColumns, kBlockColumns);
      return SourceBlock{&sources[block * kBlockColumns], UINT64_MAX >> (kBlockColumns - size)};
    };
    for (const size_t sample_count : {120, 240, 480, 960}) {
      if (rate == ProductRate::kHalf && sample_count == kFrameSamples) continue;
      const size_t padded_count = RoundUp(sample_count, kTileSamples);
      AlignedSamples channels(2 * kMixCount * padded_count, 1);
      AlignedSamples ramps = channels;
      const MixBuffers steady{channels.data(), padded_count, padded_count};
      const MixBuffers ramp{ramps.data(), sample_count * 2 / 5, padded_count};
      for (size_t block = 0; block < gains.size(); ++block) {
        MultiplyBlock(get_block(block), get_block(block + 1), rate, {gains[block], steady},
                      {changes[block], ramp});
      }
      VerifyProduct(gains, rate, steady, tolerance);
      VerifyProduct(changes, rate, ramp, tolerance);
    }
  }

  void VerifyRandomProducts(double tolerance, ProductRate rate = ProductRate::kFull) {
    constexpr std::array<double, kMixCount> kDensities = {0.5, 0.0, 1.0, 0.05};
    GainMatrix gains;
    GainMatrix changes;
    for (uint32_t index = 0; index < kMixCount; ++index) {
      DrawGains(gains, index, kDensities[index]);
      DrawGains(changes, index, kDensities[index] / 2);
    }
    VerifyProducts(gains, changes, tolerance, rate);
  }

  // A listener at the origin who hears `count` columns, of which `unrounded_mask` stay unrounded.
  static GainJob MakeJob(size_t count, uint64_t unrounded_mask) {
    return {.heard = {std::vector(CountBlocks(count), UINT64_MAX)},
            .unrounded = {std::vector(CountBlocks(count), unrounded_mask)},
            .voice_count = count};
  }

  // Returns the steady row and the ramp row of each block. An unused one is 0.
  static std::vector<std::array<GainRow, 2>> RoundGains(const GainScene& scene, GainJob& job) {
    std::vector<std::array<GainRow, 2>> rows(job.heard.masks.size());
    for (size_t block = 0; block < rows.size(); ++block)
      ComputeBlockGains(scene, block, {&job, 1}, {{rows[block].data(), 1}, {&rows[block][1], 1}});
    return rows;
  }

  static constexpr size_t kMixCount = 4;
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

TEST_P(KernelTest, HalfRateProductHoldsTheMeansOfConsecutiveSamples) {
  // The means need 1 further bit.
  for (size_t column = 0; column < kColumnCount; ++column) {
    const auto amplitude = static_cast<float>(512 >> column % 5);
    SetSource(column, [&] { return std::round(amplitude * DrawValue()) / 512; });
  }
  VerifyRandomProducts(1e-5, ProductRate::kHalf);
}

TEST_P(KernelTest, DoublingTheSampleRateDelaysACubicCurve) {
  const auto curve = [](float time) { return time * (time - 20) * (time - 50) / 1e4F; };
  std::vector<float> input;
  for (int index = -int{kInterpolationHistory}; index < 32; ++index)
    input.push_back(curve(2 * static_cast<float>(index) + 0.5F));
  std::array<float, 64> output{};
  DoubleSampleRate(&input[kInterpolationHistory], output.size() / 2, output.data());
  for (size_t index = 0; index < output.size(); ++index)
    EXPECT_NEAR(output[index], curve(static_cast<float>(index) - 3), 1e-5) << index;
}

TEST_P(KernelTest, LargestMantissasDoNotOverflow) {
  GainRow row{.column_mask = UINT64_MAX, .step = 1e-6F};
  row.left.fill(kMaxGainMantissa);
  row.right.fill(-kMaxGainMantissa);
  const GainMatrix gains{{{row}}};
  for (size_t column = 0; column < kColumnCount; ++column)
    SetSource(column, [] { return std::nextafter(1.0F, 0.0F); });
  VerifyProducts(gains, gains, 1e-5);
  VerifyProducts(gains, gains, 1e-5, ProductRate::kHalf);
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
  const GainScene scene{world, positions, positions};
  GainJob job = MakeJob(kCount, 1);
  job.previous.head.right_x = -1;  // The listener has turned around.
  ComputeGains(scene, job);
  const std::vector<ColumnGains> expected = std::exchange(job.float_gains, {});
  const std::vector rows = RoundGains(scene, job);
  const std::vector<ColumnGains>& unrounded = job.float_gains;

  EXPECT_LT(unrounded.size(), kCount / 3);
  for (const auto& [column, exact, change] : expected) {
    const auto& [gains, changes] = rows[column / kBlockColumns];
    const auto [left, right] = gains.GetGains(column % kBlockColumns);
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
    EXPECT_NEAR(changes.GetGains(column % kBlockColumns)[0], change[0],
                0.02 * std::max(left + right, 0.15F));
  }
}

TEST_P(KernelTest, RoundsTheGainsOfACrowdOnOnePoint) {
  PositionArrays positions;
  positions.Resize(kBlockColumns);
  const WorldSettings world;
  GainJob job = MakeJob(kBlockColumns, 0);
  const GainRow row = RoundGains({world, positions, positions}, job)[0][0];
  EXPECT_EQ(row.column_mask, UINT64_MAX);
  EXPECT_NEAR(std::hypot(row.GetGains(0)[0], row.GetGains(0)[1]), 1, 1e-6);
}

TEST_P(KernelTest, RampsAFarVoiceThatMovesOnlyIfTooFewVoicesMaskIt) {
  PositionArrays positions;
  positions.Resize(kBlockColumns);
  std::ranges::fill(positions.x, 20);
  PositionArrays previous_positions = positions;
  previous_positions.x[7] = 19;
  const WorldSettings world;
  for (const size_t voice_count : {200, 2000}) {
    GainJob job = MakeJob(kBlockColumns, 0);
    job.voice_count = voice_count;
    EXPECT_EQ(RoundGains({world, positions, previous_positions}, job)[0][1].column_mask,
              voice_count == 200 ? 1 << 7 : 0);
  }
}

TEST_P(KernelTest, LeavesExactlyTheUnrefutedColumnsBeyondTheRange) {
  constexpr size_t kCount = 1001;
  RangeArrays ranges;
  ranges.Resize(RoundUp(kCount, kBlockColumns));
  ranges.irregular_columns.Reset(ranges.column_count = kCount);
  ranges.reaches.custom_columns.Reset(kCount);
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
  HeardColumns heard;
  std::vector<uint32_t> remaining;
  ClassifyColumns(ranges, query, heard, remaining);
  ASSERT_GT(expected.size(), 20);
  EXPECT_EQ(remaining, expected);
}

TEST_P(KernelTest, ReducesOverTheHeardColumnsOnly) {
  HeardColumns heard{{{0x222222222222}}};  // Every fourth column from 1 to 45.
  for (size_t column = 0; column < kBlockColumns; ++column)
    heard.squares.push_back(static_cast<float>(column * column));
  const AlignedSamples margins(kBlockColumns, 0.5F);
  EXPECT_EQ(heard.columns.CountColumns(), 12);
  EXPECT_EQ(heard.columns.FindRankedColumn(11), 45);
  EXPECT_EQ(FindMaxDistance(heard, margins, 41, 0), 37.5F);
  EXPECT_EQ(FindMaxDistance(heard, margins, 41, 4), 41);
  EXPECT_EQ(EraseColumnsBeyond(margins, 20.5F, heard), 6);
  std::vector<uint32_t> columns;
  ListHeardColumns(heard, 30, columns);
  EXPECT_EQ(columns, (std::vector<uint32_t>{1, 5, 9, 13, 17, 21}));
}

TEST_P(KernelTest, RanksTheDistancesOfTheHeardCandidatesOfAnyCrowd) {
  constexpr size_t kBlockCount = 40;
  for (const float exponent : {0.0F, 1.0F, 0.1F, 8.0F}) {
    HeardColumns heard;
    ColumnSet talking;
    std::vector<float> expected;
    for (size_t block = 0; block < kBlockCount; ++block) {
      heard.columns.masks.push_back(random() | random());
      talking.masks.push_back(random() | random());
    }
    for (size_t column = 0; column < kBlockCount * kBlockColumns; ++column) {
      heard.squares.push_back(2000 * std::pow(DrawValue() + 0.5F, exponent));
      if (heard.columns.ContainsColumn(column) && talking.ContainsColumn(column))
        expected.push_back(heard.GetDistance(column));
    }
    std::ranges::sort(expected);
    expected.push_back(INFINITY);
    for (const size_t count : {1UL, 64UL, 700UL, expected.size() - 1, expected.size()}) {
      ColumnSet candidates = talking;
      EXPECT_EQ(FindRankedDistance(heard, count, 40, candidates), expected[count - 1]) << exponent;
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
