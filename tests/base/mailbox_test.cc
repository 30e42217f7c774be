#include "base/mailbox.h"

#include <gtest/gtest.h>

#include <thread>

namespace localemix {
namespace {

TEST(MailboxTest, DeliversTheValuesOfEachProducerOnceAndInOrder) {
  constexpr int kValueCount = 20'000;
  Mailbox<std::pair<size_t, int>> mailbox;
  std::vector<int> next_values(3);
  std::vector<std::jthread> producers;
  for (size_t index = 0; index < next_values.size(); ++index) {
    producers.emplace_back([&mailbox, index] {
      for (int value = 0; value < kValueCount; ++value) mailbox.Push({index, value});
    });
  }
  const auto consume = [&](const auto& entry) {
    EXPECT_EQ(entry.second, next_values[entry.first]++);
  };
  for (int count = 0; count < kValueCount; ++count) mailbox.ConsumeAll(consume);
  producers.clear();
  mailbox.ConsumeAll(consume);
  EXPECT_EQ(next_values, std::vector(3, kValueCount));
  EXPECT_EQ(mailbox.GetSize(), 0U);
}

}  // namespace
}  // namespace localemix
