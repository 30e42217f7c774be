#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <thread>
#include <vector>

#include "base/worker_pool.h"

namespace localemix {

// The number of cores in the process's affinity mask.
size_t GetCoreCount();

// A WorkerPool on threads, for the placement solver. A thread claims a task when it is ready to run
// it, so nobody waits for a worker that is slow to wake.
class ThreadPool final : public WorkerPool {
 public:
  // Starts `worker_count - 1` threads.
  explicit ThreadPool(size_t worker_count);

 private:
  void DispatchTasks(size_t task_count, const Task& task) override;
  void RunUnclaimedTasks(std::unique_lock<std::mutex>& lock, size_t worker_index);

  std::mutex mutex_;
  std::condition_variable_any tasks_added_;
  std::condition_variable workers_finished_;
  const Task* task_ = nullptr;  // These two change only while `busy_count_` is 0.
  size_t task_count_ = 0;
  std::atomic<size_t> next_index_ = 0;
  size_t busy_count_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace localemix
