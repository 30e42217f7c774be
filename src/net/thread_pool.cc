#include "net/thread_pool.h"

#include <sched.h>

#include "base/result.h"

namespace localemix {

size_t GetCoreCount() {
  cpu_set_t cores;
  LOCALEMIX_CHECK(sched_getaffinity(0, sizeof(cores), &cores) == 0);
  return CPU_COUNT(&cores);
}

ThreadPool::ThreadPool(size_t worker_count) {
  for (size_t index = 1; index < worker_count; ++index) {
    threads_.emplace_back([this, index](const std::stop_token& stop_token) {
      std::unique_lock lock(mutex_);
      while (tasks_added_.wait(lock, stop_token, [&] { return next_index_ < task_count_; }))
        RunUnclaimedTasks(lock, index);
    });
  }
}

void ThreadPool::DispatchTasks(size_t task_count, const Task& task) {
  std::unique_lock lock(mutex_);
  task_ = &task;
  task_count_ = task_count;
  next_index_ = 0;
  if (task_count > 1) tasks_added_.notify_all();
  RunUnclaimedTasks(lock, 0);
  workers_finished_.wait(lock, [&] { return busy_count_ == 0; });
}

void ThreadPool::RunUnclaimedTasks(std::unique_lock<std::mutex>& lock, size_t worker_index) {
  ++busy_count_;
  lock.unlock();
  for (size_t index = next_index_++; index < task_count_; index = next_index_++)
    (*task_)(index, worker_index);
  lock.lock();
  if (--busy_count_ == 0) workers_finished_.notify_one();
}

}  // namespace localemix
