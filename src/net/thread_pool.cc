#include "net/thread_pool.h"

#include <hwy/cache_control.h>
#include <pthread.h>
#include <sched.h>

#include "base/result.h"
#include "net/clock.h"
#include "net/heap_reserve.h"

namespace localemix {
namespace {

// About the CPU time of a sleep and a wake-up, so spinning at most doubles the cost of a wait.
constexpr Duration kSpinTime = 25us;
// One worker for this many busy cores stays awake between the iterations of the event loop.
constexpr double kCoresPerPollingWorker = 3;
constexpr Duration kPollingSpinTime = 1500us;
// A longer wait is for a preempted thread, which may need the waiter's core.
constexpr Duration kMaxBusyWait = 200us;
constexpr Duration kPollInterval = 50us;
// A job takes up to 0.1 ms.
constexpr size_t kJobsPerWorker = 4;
// Each thread wakes this many others before it works itself, and they wake the rest.
constexpr int kFanOut = 2;

template <typename Condition>
bool SpinUntil(const Condition& condition, Duration timeout) {
  for (const TimePoint deadline = ReadClock() + timeout; !condition(); hwy::Pause()) {
    if (ReadClock() >= deadline) return false;
  }
  return true;
}

template <typename Condition>
void PollUntil(const Condition& condition) {
  if (SpinUntil(condition, kMaxBusyWait)) return;
  while (!condition()) SleepUntil(ReadClock() + kPollInterval);
}

}  // namespace

size_t GetCoreCount() {
  cpu_set_t cores;
  LOCALEMIX_CHECK(sched_getaffinity(0, sizeof(cores), &cores) == 0);
  return CPU_COUNT(&cores);
}

ThreadPool::ThreadPool(size_t worker_count, size_t heap_reserve_size)
    : workers_(worker_count), awake_count_(worker_count) {
  LOCALEMIX_CHECK(worker_count > 0);
  for (size_t index = 1; index < worker_count; ++index) {
    threads_.emplace_back([=, this] { RunWorker(index, heap_reserve_size); });
  }
}

ThreadPool::~ThreadPool() {
  is_stopping_ = true;
  for (Worker& worker : workers_) sem_post(&worker.semaphore);
}

JobId ThreadPool::PostJob(Job& job, JobPriority priority, size_t worker_index) {
  const std::optional<JobId> id = threads_.empty() ? std::nullopt : jobs_->PushJob(job, priority);
  if (!id) return WorkerPool::PostJob(job, priority, worker_index);
  WakeWorkersForBacklog(worker_index);
  return *id;
}

void ThreadPool::WaitForJob(JobId id, size_t worker_index) {
  while (!HasFinished(id)) {
    if (jobs_->RunNextJob(worker_index)) continue;
    PollUntil([&] { return HasFinished(id) || jobs_->GetWaitingCount() > 0; });
  }
}

void ThreadPool::WaitForAllJobs() {
  while (const std::optional<JobId> id = jobs_->FindUnfinishedJob()) WaitForJob(*id, 0);
}

void ThreadPool::RunJobsUntil(TimePoint deadline) {
  while (ReadClock() < deadline && jobs_->RunNextJob(0)) continue;
  if (jobs_->GetWaitingCount() > 0 && awake_count_ == 1) WakeWorker();
}

void ThreadPool::SetLoad(double busy_cores) {
  polling_count_ = static_cast<size_t>(busy_cores / kCoresPerPollingWorker);
}

Duration ThreadPool::GetBusyTime() const {
  Duration busy_time{};
  for (const Worker& worker : workers_) busy_time += worker.busy_time.load();
  return busy_time;
}

void ThreadPool::DispatchTasks(size_t task_count, const Task& task, size_t tasks_per_worker) {
  if (task_count <= 1 || threads_.empty()) return WorkerPool::DispatchTasks(task_count, task, 1);
  task_ = &task;
  task_count_ = task_count;
  tasks_per_worker_ = tasks_per_worker;
  unfinished_count_ = task_count;
  unclaimed_count_ = static_cast<int64_t>(task_count);
  while (RunNextTask(0)) continue;
  PollUntil([&] { return unfinished_count_ == 0; });
}

void ThreadPool::RunWorker(size_t worker_index, size_t heap_reserve_size) {
  pthread_setname_np(pthread_self(), "worker");
  const HeapReserve reserve(heap_reserve_size);
  Worker& worker = workers_[worker_index];
  while (!is_stopping_) {
    const TimePoint start = ReadClock();
    if (RunNextTask(worker_index) || jobs_->RunNextJob(worker_index)) {
      worker.busy_time = worker.busy_time.load() + (ReadClock() - start);
    } else if (!SpinUntil([&] { return HasWork(); },
                          worker_index <= polling_count_ ? kPollingSpinTime : kSpinTime)) {
      SleepUntilWoken(worker);
    }
  }
}

bool ThreadPool::RunNextTask(size_t worker_index) {
  const int64_t claim = unclaimed_count_ > 0 ? unclaimed_count_-- : 0;
  if (claim <= 0) return false;
  WakeWorkersForBacklog(worker_index);
  // `task_` and `task_count_` are read only after a claim, which keeps their section open.
  (*task_)(task_count_ - claim, worker_index);

  --unfinished_count_;
  return true;
}

bool ThreadPool::HasWork() const { return unclaimed_count_ > 0 || jobs_->GetWaitingCount() > 0; }

void ThreadPool::SleepUntilWoken(Worker& worker) {
  --awake_count_;
  worker.is_asleep = true;
  // Whoever added work just now may have counted this worker as awake.
  if (HasWork() && worker.is_asleep.exchange(false)) {
    ++awake_count_;
    return;
  }
  while (sem_wait(&worker.semaphore) != 0) continue;  // Interrupted by a signal.
}

void ThreadPool::WakeWorkersForBacklog(size_t worker_index) {
  // A wake-up costs the caller up to 30 us in a virtual machine, and worker 0 has the least time.
  const size_t max_awake_count = worker_index == 0 ? 2 : workers_.size();
  for (int count = 0; count < kFanOut && awake_count_ < max_awake_count; ++count) {
    const size_t task_count = unclaimed_count_ > 0 ? unfinished_count_.load() : 0;
    const size_t needed_count = std::max<size_t>(task_count / tasks_per_worker_, 1) +
                                jobs_->GetWaitingCount() / kJobsPerWorker;
    if (awake_count_ >= needed_count) return;
    WakeWorker();
  }
}

// Prefers the lowest index, so that a light load stays in the caches of few cores.
void ThreadPool::WakeWorker() {
  for (Worker& worker : workers_) {
    if (!worker.is_asleep || !worker.is_asleep.exchange(false)) continue;
    ++awake_count_;
    sem_post(&worker.semaphore);
    return;
  }
}

}  // namespace localemix
