#include "simulator/spinning_pool.h"

#include "net/clock.h"

namespace localemix {
namespace {

constexpr Duration kSpinTime = 200us;

int WaitForChange(const std::atomic<int>& value, int old_value) {
  const TimePoint spin_end = ReadClock() + kSpinTime;
  while (value == old_value && ReadClock() < spin_end) continue;
  value.wait(old_value);
  return value;
}

}  // namespace

SpinningPool::SpinningPool(size_t worker_count) : queues_(worker_count) {
  for (size_t index = 1; index < worker_count; ++index) {
    threads_.emplace_back([this, index] { RunWorker(index); });
  }
}

SpinningPool::~SpinningPool() {
  is_stopping_ = true;
  StartSection();
}

void SpinningPool::DispatchTasks(size_t task_count, const Task& task) {
  if (threads_.empty()) return WorkerPool::DispatchTasks(task_count, task);
  task_ = &task;
  unfinished_count_ = static_cast<int>(task_count);
  for (size_t index = 0; index < queues_.size(); ++index) {
    const size_t count = (task_count + queues_.size() - 1 - index) / queues_.size();
    queues_[index].unclaimed_count.store(static_cast<int>(count), std::memory_order_release);
  }
  StartSection();
  RunUnclaimedTasks(0);
  for (int count = unfinished_count_; count > 0;) count = WaitForChange(unfinished_count_, count);
}

void SpinningPool::StartSection() {
  ++section_;
  section_.notify_all();
}

void SpinningPool::RunWorker(size_t worker_index) {
  for (int section = 0; !is_stopping_; section = WaitForChange(section_, section)) {
    RunUnclaimedTasks(worker_index);
  }
}

void SpinningPool::RunUnclaimedTasks(size_t worker_index) {
  int finished_count = 0;
  for (size_t offset = 0; offset < queues_.size(); ++offset) {
    const size_t queue_index = (worker_index + offset) % queues_.size();
    std::atomic<int>& unclaimed_count = queues_[queue_index].unclaimed_count;
    while (unclaimed_count > 0) {
      const int position = --unclaimed_count;
      if (position < 0) break;
      (*task_)(position * queues_.size() + queue_index, worker_index);
      ++finished_count;
    }
  }
  if (finished_count > 0 && (unfinished_count_ -= finished_count) == 0) {
    unfinished_count_.notify_all();
  }
}

}  // namespace localemix
