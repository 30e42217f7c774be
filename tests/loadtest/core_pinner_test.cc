#include "loadtest/core_pinner.h"

#include <gtest/gtest.h>
#include <pthread.h>

#include <latch>

#include "loadtest/core_reservation.h"

namespace localemix {
namespace {

TEST(CorePinnerTest, PinsMixerThreadsFirstAndLetsSurplusThreadsShareTheLastCore) {
  const CoreReservation host(0);
  const std::vector all_cores(host.GetAllCores().begin(), host.GetAllCores().end());
  const std::array names = {"relay", "relay", "media", "other"};
  std::array<std::vector<int>, names.size()> thread_cores;
  std::latch pinning(1);
  std::vector<std::jthread> threads;
  for (size_t index = 0; index < names.size(); ++index) {
    threads.emplace_back([&, index] {
      pinning.wait();
      const CoreReservation thread(0);
      thread_cores[index].assign(thread.GetAllCores().begin(), thread.GetAllCores().end());
    });
    pthread_setname_np(threads.back().native_handle(), names[index]);
  }
  CorePinner(std::array{all_cores.front(), all_cores.back()}).PinThreads({});
  pinning.count_down();
  threads.clear();

  EXPECT_EQ(thread_cores[0], std::vector{all_cores.back()});
  EXPECT_EQ(thread_cores[1], std::vector{all_cores.back()});
  EXPECT_EQ(thread_cores[2], std::vector{all_cores.front()});
  EXPECT_EQ(thread_cores[3], all_cores);
}

}  // namespace
}  // namespace localemix
