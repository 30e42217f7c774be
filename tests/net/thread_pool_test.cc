#include "net/thread_pool.h"

#include <gmock/gmock.h>

#include <deque>
#include <latch>
#include <numeric>

#include "base/job_batcher.h"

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

struct FunctionJob : Job {
  explicit FunctionJob(std::function<void()> function) : function(std::move(function)) {}
  void Run(size_t /*worker_index*/) override { function(); }
  std::function<void()> function;
};

TEST(ThreadPoolTest, RunsEachJobOnceEvenBeyondTheCapacityOfItsQueue) {
  for (const size_t worker_count : {1, 2, 7}) {
    ThreadPool pool(worker_count);
    std::vector<int> run_counts(3 * JobQueue::kCapacity);
    std::deque<FunctionJob> jobs;
    for (int& run_count : run_counts) jobs.emplace_back([&run_count] { ++run_count; });
    std::vector<JobId> ids(jobs.size());
    pool.RunTasks(jobs.size(), [&](size_t index, size_t worker_index) {
      ids[index] = pool.PostJob(jobs[index], JobPriority::kLow, worker_index);
    });
    for (const JobId id : ids) pool.WaitForJob(id, 0);
    EXPECT_THAT(run_counts, testing::Each(1));
  }
}

TEST(ThreadPoolTest, BlockedJobHoldsUpNeitherTasksNorOtherJobs) {
  ThreadPool pool(2);
  std::latch started(1);
  std::latch released(1);
  FunctionJob blocked_job([&] {
    started.count_down();
    released.wait();
  });
  const JobId blocked_id = pool.PostJob(blocked_job, JobPriority::kLow, 0);
  pool.RunJobsUntil(kDistantPast);
  started.wait();

  size_t run_count = 0;
  pool.RunTasks(10, [&](size_t, size_t) { ++run_count; });
  FunctionJob job([&] { ++run_count; });
  for (size_t count = 0; count < 2 * JobQueue::kCapacity; ++count)
    pool.WaitForJob(pool.PostJob(job, JobPriority::kLow, 0), 0);
  EXPECT_EQ(run_count, 10 + 2 * JobQueue::kCapacity);
  EXPECT_FALSE(pool.HasFinished(blocked_id));
  released.count_down();
  pool.WaitForJob(blocked_id, 0);
}

TEST(PriorityJobQueueTest, RunsHighPriorityJobsFirst) {
  const auto queue = std::make_unique<PriorityJobQueue>();
  FunctionJob job([] {});
  const JobId low_id = queue->PushJob(job, JobPriority::kLow).value();
  const JobId high_id = queue->PushJob(job, JobPriority::kHigh).value();
  ASSERT_TRUE(queue->RunNextJob(0));
  EXPECT_TRUE(queue->HasFinished(high_id));
  EXPECT_EQ(queue->FindUnfinishedJob(), low_id);
}

TEST(JobBatcherTest, ReusesItemsOnlyAfterTheirJobAndFinishesAllWhenDestroyed) {
  ThreadPool pool(4);
  std::vector<int> run_counts(50000);
  {
    JobBatcher<size_t> batcher(pool, 0, [&](std::span<size_t> indexes, size_t /*worker_index*/) {
      for (const size_t index : indexes) ++run_counts[index];
    });
    for (size_t index = 0; index < run_counts.size(); ++index) {
      batcher.AddItem() = index;
      if (batcher.GetItemCount() == 7) batcher.PostItems();
    }
    batcher.ProcessItems();
  }
  EXPECT_THAT(run_counts, testing::Each(1));
}

}  // namespace
}  // namespace localemix
