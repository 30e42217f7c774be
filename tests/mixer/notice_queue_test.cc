#include "mixer/notice_queue.h"

#include <gtest/gtest.h>

namespace localemix {
namespace {

Notice MakeLateNotice(uint64_t speaker, Duration time) {
  return {NoticeReason::kLate, TimePoint{time}, TimePoint{time}, PlayerId{speaker}};
}

TEST(NoticeQueueTest, MergesOnlyConsecutiveFramesOfOneSpeaker) {
  NoticeQueue queue;
  queue.AddNotice(MakeLateNotice(1, 0ms));
  queue.AddNotice(MakeLateNotice(2, 20ms));
  queue.AddNotice(MakeLateNotice(1, 20ms));
  queue.AddNotice(MakeLateNotice(1, 60ms));
  ASSERT_EQ(queue.GetNotices().size(), 3U);
  EXPECT_EQ(queue.GetNotices()[0].end, TimePoint{20ms});
}

TEST(NoticeQueueTest, SummarizesOnlyTheLossesOfACrowd) {
  NoticeQueue queue;
  for (int speaker = 1; speaker <= 32; ++speaker)
    queue.AddNotice(MakeLateNotice(speaker, speaker * 1ms));
  queue.SummarizeLosses();
  EXPECT_EQ(queue.GetNotices().size(), 32U);

  queue.AddNotice(MakeLateNotice(33, 33ms));
  queue.SummarizeLosses();
  ASSERT_EQ(queue.GetNotices().size(), 1U);
  const Notice& summary = queue.GetNotices()[0];
  EXPECT_EQ(summary.reason, NoticeReason::kRefusedForLoad);
  EXPECT_EQ(summary.start, TimePoint{1ms});
  EXPECT_EQ(summary.end, TimePoint{33ms});
}

TEST(NoticeQueueTest, NamesEverySpeakerOfACrowd) {
  constexpr uint64_t kSpeakerCount = 4000;
  NoticeQueue queue;
  for (const TimePoint time : {TimePoint{}, TimePoint{20ms}}) {
    for (uint64_t id = 0; id < kSpeakerCount; ++id)
      queue.AddNotice({NoticeReason::kLate, time, time, PlayerId{id}});
  }
  ASSERT_EQ(queue.GetNotices().size(), kSpeakerCount);
  for (uint64_t id = 0; id < kSpeakerCount; ++id) {
    EXPECT_EQ(queue.GetNotices()[id].speaker_id, PlayerId{id});
    EXPECT_EQ(queue.GetNotices()[id].end - queue.GetNotices()[id].start, 20ms);
  }
}

}  // namespace
}  // namespace localemix
