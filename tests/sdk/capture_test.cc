#include "sdk/capture.h"

#include <gmock/gmock.h>

#include "tests/sdk/test_signals.h"

namespace localemix {
namespace {

using CaptureFormatTest = ::testing::TestWithParam<std::tuple<int, size_t>>;

TEST_P(CaptureFormatTest, FramesHoldSignalAtTheirCaptureTime) {
  const auto [sample_rate, block_size] = GetParam();
  MicrophoneQueue queue;
  Capture capture(sample_rate, queue);
  for (size_t index = 0; index < sample_rate / 2U; index += block_size) {
    const TimePoint now{
        FromMilliseconds(1000.0 * static_cast<double>(index + block_size) / sample_rate)};
    ASSERT_TRUE(capture.PushSamples(now, MakeTone(30, sample_rate, index, block_size)));
  }
  std::vector<float> tone = MakeTone(30, kSampleRate, 0, kSampleRate);
  DcFilter(kSampleRate).FilterSamples(tone);
  for (int count = 1; count < 25; ++count) {
    queue.PopFront();
    const MicrophoneFrame* frame = queue.PeekFront();
    ASSERT_NE(frame, nullptr);
    const auto start = tone.begin() + ToSampleIndex(frame->capture_time);
    const std::vector<float> expected(start, start + kFrameSamples);
    // Corresponds to a timestamp error of 50 us.
    EXPECT_THAT(frame->samples, ::testing::Pointwise(::testing::FloatNear(0.005F), expected));
  }
}

INSTANTIATE_TEST_SUITE_P(Formats, CaptureFormatTest,
                         ::testing::Combine(::testing::Values(8000, 44100, 48000, 96000),
                                            ::testing::Values(1, 441, 512, 8000)));

TEST(CaptureTest, DriftNeverDelaysFrameByAnotherBlock) {
  for (const Duration period : {9998us, 10002us}) {
    MicrophoneQueue queue;
    Capture capture(44100, queue);
    const std::vector<float> block(441);
    for (TimePoint now{}; now < TimePoint{20s};) {
      capture.PushSamples(now += period, block);
      capture.PushSamples(now += period, block);
      ASSERT_NE(queue.PeekFront(), nullptr);
      ASSERT_NEAR(ToMilliseconds(now - queue.PeekFront()->capture_time), 20.54, 0.3);
      queue.PopFront();
    }
  }
}

TEST(CaptureTest, ReplacesNonFiniteBlockBySilence) {
  for (const float value : {NAN, INFINITY, -INFINITY}) {
    MicrophoneQueue queue;
    Capture capture(kSampleRate, queue);
    std::vector<float> block(kFrameSamples, 0.5F);
    block[100] = value;
    EXPECT_FALSE(capture.PushSamples(TimePoint{20ms}, block));
    EXPECT_THAT(queue.PeekFront()->samples, ::testing::Each(0));
  }
}

TEST(CaptureTest, ClampsSamplesToFullScale) {
  MicrophoneQueue queue;
  Capture capture(kSampleRate, queue);
  std::vector<float> block(kFrameSamples);
  block.back() = 3e38F;
  EXPECT_TRUE(capture.PushSamples(TimePoint{20ms}, block));
  EXPECT_NEAR(queue.PeekFront()->samples.back(), 1, 0.01);
}

TEST(CaptureTest, SilencesPartialFrameFromBeforePause) {
  for (const int sample_rate : {8000, 48000}) {
    MicrophoneQueue queue;
    Capture capture(sample_rate, queue);
    capture.PushSamples(TimePoint{10ms}, MakeTone(620, sample_rate, 0, sample_rate / 100));
    capture.PushSamples(TimePoint{30s}, std::vector<float>(sample_rate / 100));
    EXPECT_LT(MeasureRms(queue.PeekFront()->samples), 0.005);
  }
}

struct PacingTest : ::testing::Test {
  // Returns the milliseconds from each frame's capture until its send time.
  std::vector<double> AddBlocks(size_t block_size, int block_count) {
    std::vector<double> send_ages;
    for (; block_count > 0; --block_count) {
      timeline.AddBlock(now += FromSamples(static_cast<double>(block_size)), block_size);
      while (timeline.HasCompleteFrame()) {
        const FrameStamp frame = timeline.TakeFrame().value();
        send_ages.push_back(ToMilliseconds(frame.send_time - frame.capture_time));
      }
    }
    return send_ages;
  }

  CaptureTimeline timeline;
  TimePoint now{};
};

TEST_F(PacingTest, SendsEveryFrameAtTheAgeOfTheSlowest) {
  AddBlocks(1024, 40);
  EXPECT_THAT(AddBlocks(1024, 200), ::testing::Each(::testing::DoubleNear(40, 0.1)));
}

TEST_F(PacingTest, OneLargeBlockDelaysNoLaterFrame) {
  AddBlocks(480, 100);
  AddBlocks(24000, 1);
  EXPECT_THAT(AddBlocks(480, 100), ::testing::Each(::testing::DoubleNear(20, 0.1)));
}

TEST(CaptureTimelineTest, SequenceCountsSkippedPeriodsAndNeverRepeats) {
  CaptureTimeline timeline;
  const auto add_frame = [&](Duration time) {
    EXPECT_FALSE(timeline.HasCompleteFrame());
    timeline.AddBlock(TimePoint{time}, kFrameSamples);
    EXPECT_TRUE(timeline.HasCompleteFrame());
    return timeline.TakeFrame();
  };
  const uint32_t first = add_frame(20ms).value().sequence;
  EXPECT_EQ(add_frame(1043ms).value().sequence, first + 51);
  EXPECT_FALSE(add_frame(1043ms));
  EXPECT_EQ(add_frame(1063ms).value().sequence, first + 52);
}

}  // namespace
}  // namespace localemix
