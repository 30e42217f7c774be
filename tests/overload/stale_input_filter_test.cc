#include "overload/stale_input_filter.h"

#include <gtest/gtest.h>

namespace localemix {
namespace {

TEST(StaleInputFilterTest, KeepsTheQueueOfAShortStall) {
  StaleInputFilter filter;
  for (Duration wait = 400ms; wait >= 0ms; wait -= 10ms) EXPECT_FALSE(filter.DropsPacket(wait));
}

TEST(StaleInputFilterTest, DropsALongQueueUntilItsPositionsAreFresh) {
  StaleInputFilter filter;
  for (Duration wait = 1500ms; wait > 100ms; wait -= 10ms) EXPECT_TRUE(filter.DropsPacket(wait));
  EXPECT_FALSE(filter.DropsPacket(100ms));
  EXPECT_FALSE(filter.DropsPacket(300ms));
}

}  // namespace
}  // namespace localemix
