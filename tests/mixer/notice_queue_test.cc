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

TEST(NoticeQueueTest, OverflowBecomesOneNoticeForAllSpeakers) {
  NoticeQueue queue;
  for (int speaker = 0; speaker < 1000; ++speaker)
    queue.AddNotice(MakeLateNotice(speaker, speaker * 1s));
  EXPECT_LT(queue.GetNotices().size(), 100U);
  EXPECT_FALSE(queue.GetNotices().back().speaker_id);
  EXPECT_EQ(queue.GetNotices().back().end, TimePoint{999s});
}

}  // namespace
}  // namespace localemix
