#pragma once

#include <semaphore.h>

#include <atomic>
#include <memory>
#include <thread>
#include <vector>

#include "base/time.h"
#include "net/priority_job_queue.h"

namespace localemix {

// The number of cores in the process's affinity mask.
size_t GetCoreCount();

// A WorkerPool on threads. Work is never assigned: a thread claims it when it is ready to run it,
// so nobody waits for a worker that is slow to wake. Only as many wake as the backlog justifies.
class ThreadPool final : public WorkerPool {
 public:
  // Starts `worker_count - 1` threads, each with a HeapReserve of `heap_reserve_size` bytes. The
  // caller of RunTasks is worker 0.
  explicit ThreadPool(size_t worker_count, size_t heap_reserve_size = 0);
  ~ThreadPool() override;

  size_t GetWorkerCount() const override { return workers_.size(); }
  JobId PostJob(Job& job, JobPriority priority, size_t worker_index) override;
  bool HasFinished(JobId id) const override { return jobs_->HasFinished(id); }
  void WaitForJob(JobId id, size_t worker_index) override;
  void WaitForAllJobs() override;

  // Worker 0 must call this before it sleeps, since a few jobs wake nobody. It runs the waiting
  // jobs, and leaves those that remain at `deadline` to the others.
  void RunJobsUntil(TimePoint deadline);
  // The sum of the time that the workers other than 0 have spent on tasks and jobs.
  Duration GetBusyTime() const;
  // Under a load of several cores, a few workers poll instead of sleeping. More would take the
  // cores of working threads on a host that is short of CPU time.
  void SetLoad(double busy_cores);

 private:
  struct alignas(64) Worker {
    Worker() { sem_init(&semaphore, 0, 0); }
    ~Worker() { sem_destroy(&semaphore); }

    sem_t semaphore;  // Unlike std::counting_semaphore, it neither spins nor yields.
    std::atomic<bool> is_asleep = false;
    std::atomic<Duration> busy_time{};
  };

  void DispatchTasks(size_t task_count, const Task& task, size_t tasks_per_worker) override;
  void RunWorker(size_t worker_index, size_t heap_reserve_size);
  // Returns false if no task is unclaimed.
  bool RunNextTask(size_t worker_index);
  bool HasWork() const;
  void SleepUntilWoken(Worker& worker);
  void WakeWorkersForBacklog(size_t worker_index);
  void WakeWorker();

  const Task* task_ = nullptr;
  size_t task_count_ = 0;
  std::atomic<size_t> tasks_per_worker_ = 1;
  std::atomic<size_t> polling_count_ = 0;
  std::atomic<bool> is_stopping_ = false;
  std::unique_ptr<PriorityJobQueue> jobs_ = std::make_unique<PriorityJobQueue>();
  std::vector<Worker> workers_;
  alignas(64) std::atomic<int64_t> unclaimed_count_ = 0;
  std::atomic<size_t> unfinished_count_ = 0;
  alignas(64) std::atomic<size_t> awake_count_;
  std::vector<std::jthread> threads_;
};

}  // namespace localemix
