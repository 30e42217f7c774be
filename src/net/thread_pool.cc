#include "net/thread_pool.h"

#include <pthread.h>
#include <sched.h>

#include <algorithm>

#include "base/result.h"

namespace localemix {
namespace {

// Children of each worker in the wake-up tree. Two levels reach 21 workers.
constexpr size_t kFanOut = 4;

}  // namespace

size_t GetCoreCount() {
  cpu_set_t cores;
  LOCALEMIX_CHECK(sched_getaffinity(0, sizeof(cores), &cores) == 0);
  return CPU_COUNT(&cores);
}

ThreadPool::ThreadPool(size_t worker_count) : semaphores_(worker_count) {
  LOCALEMIX_CHECK(worker_count > 0);
  for (size_t index = 1; index < worker_count; ++index) {
    threads_.emplace_back([this, index] { RunWorker(index); });
  }
}

ThreadPool::~ThreadPool() {
  is_stopping_ = true;
  for (Semaphore& semaphore : semaphores_) semaphore.Release();
}

void ThreadPool::DispatchTasks(size_t task_count, const Task& task) {
  if (task_count <= 1 || threads_.empty()) return WorkerPool::DispatchTasks(task_count, task);
  task_ = &task;
  task_count_ = task_count;
  unfinished_count_ = task_count;
  unclaimed_count_ = static_cast<int64_t>(task_count);
  // The section ends with its last task. It does not wait for a worker that is slow to wake.
  if (!RunUnclaimedTasks(0)) semaphores_[0].Acquire();
}

void ThreadPool::RunWorker(size_t worker_index) {
  pthread_setname_np(pthread_self(), "worker");
  while (!is_stopping_) {
    semaphores_[worker_index].Acquire();
    if (RunUnclaimedTasks(worker_index)) semaphores_[0].Release();
  }
}

bool ThreadPool::RunUnclaimedTasks(size_t worker_index) {
  size_t finished_count = 0;
  // `task_` and `task_count_` are read only after a claim, which keeps their section open.
  for (int64_t claim = unclaimed_count_--; claim > 0; claim = unclaimed_count_--) {
    if (finished_count == 0) WakeChildren(worker_index, claim - 1);
    (*task_)(task_count_ - claim, worker_index);
    ++finished_count;
  }
  return finished_count > 0 && (unfinished_count_ -= finished_count) == 0;
}

void ThreadPool::WakeChildren(size_t worker_index, size_t unclaimed_count) {
  const size_t first_child = worker_index * kFanOut + 1;
  const size_t end_child =
      std::min({first_child + std::min(kFanOut, unclaimed_count), task_count_, GetWorkerCount()});
  for (size_t child = first_child; child < end_child; ++child) semaphores_[child].Release();
}

}  // namespace localemix
