#pragma once

#include <atomic>
#include <thread>
#include <vector>

#include "base/worker_pool.h"

namespace localemix {

// A WorkerPool for sections that follow each other within microseconds. Idle workers spin before
// they sleep. Task `i` goes to worker `i % worker_count`, whose cache holds its state from the
// last section, unless another worker becomes idle first.
class SpinningPool final : public WorkerPool {
 public:
  explicit SpinningPool(size_t worker_count);
  ~SpinningPool() override;

 private:
  struct alignas(64) TaskQueue {
    std::atomic<int> unclaimed_count = 0;
  };

  void DispatchTasks(size_t task_count, const Task& task) override;
  void StartSection();
  void RunWorker(size_t worker_index);
  void RunUnclaimedTasks(size_t worker_index);

  const Task* task_ = nullptr;
  std::vector<TaskQueue> queues_;
  std::atomic<bool> is_stopping_ = false;
  alignas(64) std::atomic<int> section_ = 0;
  alignas(64) std::atomic<int> unfinished_count_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace localemix
