#include "base/recycling_pool.h"

#include <gtest/gtest.h>

#include <thread>

namespace localemix {
namespace {

struct Message {
  std::vector<int> values;

  void Clear() { values.clear(); }
};

TEST(RecyclingPoolTest, ReusesTheCapacityOfAnObjectThatAnotherThreadHasDropped) {
  RecyclingPool<Message> pool;
  Recycled<Message> message = pool.TakeObject();
  message->values.resize(100);
  EXPECT_EQ(pool.TakeObject()->values.capacity(), 0);
  std::jthread([&] { message.reset(); }).join();
  message = pool.TakeObject();
  EXPECT_TRUE(message->values.empty());
  EXPECT_GE(message->values.capacity(), 100);
}

TEST(RecyclingPoolTest, FreesMostObjectsOfABurst) {
  RecyclingPool<Message> pool;
  std::vector<Recycled<Message>> messages(1000);
  for (Recycled<Message>& message : messages) (message = pool.TakeObject())->values.resize(1);
  for (Recycled<Message>& message : messages) message.reset();
  size_t reused_count = 0;
  for (Recycled<Message>& message : messages)
    reused_count += (message = pool.TakeObject())->values.capacity();
  EXPECT_LT(reused_count, 100);
}

}  // namespace
}  // namespace localemix
