#include "net/thread_pool.h"

#include <gmock/gmock.h>

#include <latch>
#include <numeric>

namespace localemix {
namespace {

TEST(ThreadPoolTest, RunsEachTaskOnceAndPublishesItsWrites) {
  for (const size_t worker_count : {1, 2, 7}) {
    ThreadPool pool(worker_count);
    std::vector<size_t> tasks_by_worker(worker_count);
    size_t expected_total = 0;
    for (size_t section = 0; section < 5000; ++section) {
      std::vector<int> run_counts(section % 40);
      pool.RunTasks(run_counts.size(), [&](size_t task_index, size_t worker_index) {
        ++run_counts.at(task_index);
        ++tasks_by_worker.at(worker_index);
      });
      ASSERT_THAT(run_counts, testing::Each(1));
      expected_total += run_counts.size();
    }
    EXPECT_EQ(std::reduce(tasks_by_worker.begin(), tasks_by_worker.end()), expected_total);
  }
}

TEST(ThreadPoolTest, UsesEveryWorkerAtOnce) {
  constexpr size_t kWorkerCount = 24;
  ThreadPool pool(kWorkerCount);
  for (int section = 0; section < 20; ++section) {
    std::latch all_running(kWorkerCount);
    std::vector<int> tasks_by_worker(kWorkerCount);
    pool.RunTasks(kWorkerCount, [&](size_t /*task_index*/, size_t worker_index) {
      ++tasks_by_worker.at(worker_index);
      all_running.arrive_and_wait();
    });
    EXPECT_THAT(tasks_by_worker, testing::Each(1));
  }
}

}  // namespace
}  // namespace localemix
