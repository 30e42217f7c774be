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
  for (int count = 1; count < 25; ++count) {
    queue.PopFront();
    const MicrophoneFrame* frame = queue.PeekFront();
    ASSERT_NE(frame, nullptr);
    const auto expected =
        MakeTone(30, kSampleRate, ToSampleIndex(frame->capture_time), kFrameSamples);
    // Corresponds to a timestamp error of 50 us.
    EXPECT_THAT(frame->samples, ::testing::Pointwise(::testing::FloatNear(0.005F), expected));
  }
}

INSTANTIATE_TEST_SUITE_P(Formats, CaptureFormatTest,
                         ::testing::Combine(::testing::Values(16000, 44100, 48000),
                                            ::testing::Values(1, 441, 512, 16000)));

TEST(CaptureTest, DriftNeverDelaysFrameByAnotherBlock) {
  for (const Duration period : {9998us, 10002us}) {
    MicrophoneQueue queue;
    Capture capture(44100, queue);
    const std::vector<float> block(441);
    for (TimePoint now{}; now < TimePoint{20s};) {
      capture.PushSamples(now += period, block);
      capture.PushSamples(now += period, block);
      ASSERT_NE(queue.PeekFront(), nullptr);
      ASSERT_NEAR(ToMilliseconds(now - queue.PeekFront()->capture_time), 20.4, 0.3);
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
  EXPECT_TRUE(capture.PushSamples(TimePoint{20ms}, std::vector<float>(kFrameSamples, 3e38F)));
  EXPECT_NEAR(queue.PeekFront()->samples.back(), 1, 0.01);
}

}  // namespace
}  // namespace localemix
