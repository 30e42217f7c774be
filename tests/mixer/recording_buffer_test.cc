#include "mixer/control/recording_buffer.h"

#include <gmock/gmock.h>

namespace localemix {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class RecordingBufferTest : public testing::Test {
 protected:
  void AddFrame(Duration time, uint64_t player_id, uint32_t sequence) {
    buffer_.AddFrame(TimePoint{time}, {.speaker_id = PlayerId{player_id}, .sequence = sequence});
  }

  std::vector<uint32_t> ListSequences(Duration time, uint64_t player_id) {
    std::vector<uint32_t> sequences;
    for (const RecordedFrame& frame :
         buffer_.AnswerQuery(TimePoint{time}, {1, PlayerId{player_id}}).frames)
      sequences.push_back(frame.sequence);
    return sequences;
  }

  bool IsComplete(Duration time) { return buffer_.AnswerQuery(TimePoint{time}, {}).is_complete; }

  RecordingBuffer buffer_{/*max_frame_count=*/3};
};

TEST_F(RecordingBufferTest, KeepsEachPlayersFramesForAMinute) {
  AddFrame(0s, 1, 10);
  AddFrame(1s, 2, 20);
  AddFrame(2s, 1, 11);
  EXPECT_THAT(ListSequences(60s, 1), ElementsAre(11, 10));
  EXPECT_THAT(ListSequences(61s, 1), ElementsAre(11));
  EXPECT_THAT(ListSequences(61s, 2), ElementsAre(20));
  EXPECT_THAT(ListSequences(63s, 1), IsEmpty());
}

TEST_F(RecordingBufferTest, IsIncompleteForAMinuteAfterItsStartOrItsLimit) {
  EXPECT_FALSE(IsComplete(0s));
  EXPECT_TRUE(IsComplete(61s));
  for (uint32_t sequence = 0; sequence < 4; ++sequence) AddFrame(70s, 1, sequence);
  EXPECT_THAT(ListSequences(70s, 1), ElementsAre(3, 2, 1));
  EXPECT_FALSE(IsComplete(129s));
  EXPECT_TRUE(IsComplete(131s));
}

}  // namespace
}  // namespace localemix
