#include "loadtest/core_pinner.h"

#include <gtest/gtest.h>
#include <pthread.h>

#include <latch>

#include "loadtest/core_reservation.h"

namespace localemix {
namespace {

using CoreSets = std::vector<std::vector<int>>;

std::vector<int> ListOwnCores() {
  const CoreReservation thread(0);
  return {thread.GetAllCores().begin(), thread.GetAllCores().end()};
}

// Returns the cores of each thread.
CoreSets PinThreads(const std::vector<const char*>& names, std::span<const int> cores) {
  CoreSets thread_cores(names.size());
  std::latch pinning(1);
  std::vector<std::jthread> threads;
  for (size_t index = 0; index < names.size(); ++index) {
    threads.emplace_back([&, index] {
      pinning.wait();
      thread_cores[index] = ListOwnCores();
    });
    pthread_setname_np(threads.back().native_handle(), names[index]);
  }
  CorePinner(cores).PinThreads({});
  pinning.count_down();
  threads.clear();
  return thread_cores;
}

TEST(CorePinnerTest, GivesEachBusyThreadACore) {
  const std::vector<int> all = ListOwnCores();
  EXPECT_EQ(PinThreads({"relay", "media", "other"}, std::array{all.front(), all.back()}),
            (CoreSets{{all.front()}, {all.back()}, all}));
}

TEST(CorePinnerTest, SurplusThreadsShareCores) {
  const std::vector<int> all = ListOwnCores();
  if (all.size() < 3) GTEST_SKIP() << "needs three cores";
  const std::vector<int> cores(all.begin(), all.begin() + 3);
  const std::vector<int> shared = {cores[1], cores[2]};
  EXPECT_EQ(PinThreads({"relay", "media", "media", "media"}, cores),
            (CoreSets{{cores[0]}, shared, shared, shared}));
  EXPECT_EQ(PinThreads({"relay", "bots", "bots", "media"}, cores), CoreSets(4, cores));
}

}  // namespace
}  // namespace localemix
