#include "client/playout/reorder_buffer.h"

#include <gmock/gmock.h>

namespace localemix {
namespace {

using testing::ElementsAre;
using testing::Pair;

class ReorderBufferTest : public testing::Test {
 protected:
  bool InsertEmission(uint32_t token, uint32_t sequence) {
    return buffer_.InsertEmission(TimePoint{}, {.fencing_token = token, .mix_sequence = sequence},
                                  TimePoint{10ms});
  }

  std::vector<std::pair<uint32_t, uint32_t>> output_;
  ReorderBuffer buffer_{[this](TimePoint, const ReceivedEmission& emission) {
    output_.emplace_back(emission.fencing_token, emission.mix_sequence);
  }};
};

TEST_F(ReorderBufferTest, RestoresTheOrder) {
  for (const uint32_t sequence : {0, 2, 2, 1}) EXPECT_TRUE(InsertEmission(1, sequence));
  EXPECT_THAT(output_, ElementsAre(Pair(1, 0), Pair(1, 1), Pair(1, 2)));
}

TEST_F(ReorderBufferTest, SkipsAGapAtTheDeadlineAndThenDropsTheLateEmission) {
  InsertEmission(1, 0);
  InsertEmission(1, 2);
  EXPECT_EQ(buffer_.Poll(TimePoint{9ms}), TimePoint{10ms});
  buffer_.Poll(TimePoint{10ms});
  EXPECT_FALSE(InsertEmission(1, 1));
  EXPECT_THAT(output_, ElementsAre(Pair(1, 0), Pair(1, 2)));
}

TEST_F(ReorderBufferTest, SuccessorWaitsForThePredecessorsLastEmission) {
  InsertEmission(1, 0);
  InsertEmission(2, 0);
  buffer_.EndToken(1, 2);
  InsertEmission(1, 1);
  EXPECT_THAT(output_, ElementsAre(Pair(1, 0), Pair(1, 1), Pair(2, 0)));
}

TEST_F(ReorderBufferTest, MixSequenceWrapsAround) {
  for (const uint32_t sequence : {0U, 0x7000'0000U, 0xE000'0000U, 0xFFFF'FFFEU}) {
    InsertEmission(1, sequence);
    buffer_.Poll(TimePoint{10ms});
  }
  output_.clear();
  InsertEmission(1, 0);
  InsertEmission(1, 0xFFFF'FFFF);
  EXPECT_THAT(output_, ElementsAre(Pair(1, 0xFFFF'FFFF), Pair(1, 0)));
}

}  // namespace
}  // namespace localemix
