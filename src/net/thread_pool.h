#pragma once

#include <semaphore.h>

#include <atomic>
#include <cstdint>
#include <thread>
#include <vector>

#include "base/worker_pool.h"

namespace localemix {

// The number of cores in the process's affinity mask.
size_t GetCoreCount();

// A WorkerPool on threads that sleep between sections and never spin. Workers wake each other
// along a tree, and only while unclaimed tasks remain, so a small section costs few wake-ups.
class ThreadPool final : public WorkerPool {
 public:
  // Starts `worker_count - 1` threads; the caller of RunTasks is worker 0.
  explicit ThreadPool(size_t worker_count);
  ~ThreadPool() override;

  size_t GetWorkerCount() const override { return semaphores_.size(); }

 private:
  // Unlike libstdc++'s std::counting_semaphore, this sleeps without spinning first.
  class alignas(64) Semaphore {
   public:
    Semaphore() { sem_init(&semaphore_, 0, 0); }
    ~Semaphore() { sem_destroy(&semaphore_); }
    void Release() { sem_post(&semaphore_); }
    void Acquire() {
      while (sem_wait(&semaphore_) != 0) continue;  // Interrupted by a signal.
    }

   private:
    sem_t semaphore_;
  };

  void DispatchTasks(size_t task_count, const Task& task) override;
  void RunWorker(size_t worker_index);
  // Returns true if this worker finished the section's last task.
  bool RunUnclaimedTasks(size_t worker_index);
  void WakeChildren(size_t worker_index, size_t unclaimed_count);

  const Task* task_ = nullptr;
  size_t task_count_ = 0;
  std::atomic<bool> is_stopping_ = false;
  std::vector<Semaphore> semaphores_;  // One for each worker.
  alignas(64) std::atomic<int64_t> unclaimed_count_ = 0;
  std::atomic<size_t> unfinished_count_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace localemix
