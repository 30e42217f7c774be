#include "base/bounded_vector.h"

#include <gmock/gmock.h>

namespace localemix {
namespace {

using ::testing::ElementsAre;
using Vector = BoundedVector<int, 3>;

TEST(BoundedVectorTest, ResizeFillsAndTruncates) {
  Vector values{1};
  values.resize(3, 7);
  EXPECT_THAT(values, ElementsAre(1, 7, 7));
  EXPECT_TRUE(values.full());
  values.resize(2);
  EXPECT_THAT(values, ElementsAre(1, 7));
}

TEST(BoundedVectorTest, CopyIsIndependent) {
  const Vector original{1, 2};
  Vector copy{9, 9, 9};
  copy = original;
  EXPECT_EQ(copy, original);
  copy[0] = 5;
  EXPECT_THAT(original, ElementsAre(1, 2));
  EXPECT_NE(copy, original);
}

TEST(BoundedVectorDeathTest, AbortsAboveCapacity) {
  Vector values{1, 2, 3};
  EXPECT_DEATH(values.push_back(4), "invariant violated");
}

}  // namespace
}  // namespace localemix
