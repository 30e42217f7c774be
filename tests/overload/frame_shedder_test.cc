#include "overload/frame_shedder.h"

#include <gtest/gtest.h>

namespace localemix {
namespace {

TEST(FrameShedderTest, EachSpeakerLosesOneRunInEachPeriod) {
  for (const uint32_t first_sequence : {0U, UINT32_MAX - 20}) {
    int shed_count = 0;
    int run_count = 0;
    for (uint32_t index = 0; index < kSheddingPeriod; ++index) {
      const uint32_t sequence = first_sequence + index;
      const bool is_shed = IsFrameShed(PlayerId{7}, sequence, 10);
      shed_count += is_shed ? 1 : 0;
      run_count += is_shed && !IsFrameShed(PlayerId{7}, sequence - 1, 10) ? 1 : 0;
      EXPECT_TRUE(!is_shed || IsFrameShed(PlayerId{7}, sequence, 11));
      EXPECT_FALSE(IsFrameShed(PlayerId{7}, sequence, 0));
    }
    EXPECT_EQ(shed_count, 10);
    EXPECT_EQ(run_count, 1);
  }
}

TEST(FrameShedderTest, SpeakersWhoStartTogetherAreShedInTurn) {
  for (uint32_t sequence = 0; sequence < kSheddingPeriod; ++sequence) {
    int shed_count = 0;
    for (uint64_t id = 1; id <= 1000; ++id)
      shed_count += IsFrameShed(PlayerId{id}, sequence, kSheddingPeriod / 4) ? 1 : 0;
    EXPECT_NEAR(shed_count, 250, 10);
  }
}

// A core whose input takes its time first. The mixes get the rest.
class ShedCoreTest : public testing::Test {
 protected:
  // Returns the share of the voice that the last sample has delivered. The loads are in cores.
  double AddSamples(int count, double fixed_load, double voice_load) {
    double delivered_share = 0;
    for (int index = 0; index < count; ++index) {
      const double share = 1 - static_cast<double>(shedder_.GetShedCount()) / kSheddingPeriod;
      const double load = fixed_load + share * voice_load;
      const double speed = std::clamp(1 - (load - 1) / (share * voice_load / 2), 0.0, 1.0);
      shedder_.AddSample({.speed = speed,
                          .active_utilization = std::min(load, 1.0),
                          .late_share = speed < 1 ? 0.5 : 0},
                         /*has_lasting_queue=*/false);
      delivered_share = share * speed;
    }
    return delivered_share;
  }

  FrameShedder shedder_;
};

TEST_F(ShedCoreTest, DeliversWhatFitsAndRecoversWithinASecond) {
  EXPECT_EQ(AddSamples(20, 0.4, 0.59), 1);
  EXPECT_NEAR(AddSamples(20, 0.6, 0.8), 0.5, 0.05);
  EXPECT_EQ(AddSamples(10, 0.3, 0.4), 1);
}

TEST_F(ShedCoreTest, OneStallShedsNothing) {
  AddSamples(20, 0.4, 0.55);
  shedder_.AddSample({.speed = 0.1, .active_utilization = 1, .late_share = 0.9}, false);
  EXPECT_EQ(shedder_.GetShedCount(), 0U);
}

TEST_F(ShedCoreTest, CrowdIsShedOnlyFarBeyondWhatRefusalsSave) {
  LoadSample sample{.speed = 0.8, .active_utilization = 1, .core_level = OverloadLevel::kSaturated};
  for (int index = 0; index < 20; ++index) shedder_.AddSample(sample, false);
  EXPECT_EQ(shedder_.GetShedCount(), 0U);
  sample.speed = 0.3;
  for (int index = 0; index < 10; ++index) shedder_.AddSample(sample, false);
  EXPECT_GT(shedder_.GetShedCount(), kSheddingPeriod / 2);
}

TEST_F(ShedCoreTest, StallsOfAnIdleCoreShedNothing) {
  for (int index = 0; index < 20; ++index)
    shedder_.AddSample({.speed = 0.5, .active_utilization = 0.4, .late_share = 0.5}, false);
  EXPECT_EQ(shedder_.GetShedCount(), 0U);
}

}  // namespace
}  // namespace localemix
