#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>

namespace localemix {

// Work that runs in the background, while its state machine continues.
class Job {
 public:
  virtual ~Job() = default;
  virtual void Run(size_t worker_index) = 0;
};

// The default value names a job that has finished.
enum class JobId : uint64_t {};

// A mix waits for the jobs that decode or forward its frames, so those have the high priority.
enum class JobPriority : uint8_t { kHigh, kLow };

// The parallelism of a state machine: fork-join sections of tasks, which may read all of its state,
// and background jobs, which own their data. This base class runs both at once on the calling
// thread. A `worker_index` parameter is always that of the caller.
class WorkerPool {
 public:
  using Task = std::function<void(size_t task_index, size_t worker_index)>;

  virtual ~WorkerPool() = default;

  // Includes the state machine's thread, which is worker 0.
  virtual size_t GetWorkerCount() const { return 1; }

  // Calls `task(task_index, worker_index)` for each index below `task_count`, and returns when
  // all calls have. It takes `tasks_per_worker` tasks to justify the wake-up of a worker.
  template <typename Function>
  void RunTasks(size_t task_count, const Function& task, size_t tasks_per_worker = 1) {
    DispatchTasks(task_count, Task(std::cref(task)), tasks_per_worker);
  }

  // Jobs of one priority start in order, after any tasks. `job` stays alive until it has finished.
  virtual JobId PostJob(Job& job, JobPriority /*priority*/, size_t worker_index) {
    job.Run(worker_index);
    return {};
  }
  virtual bool HasFinished(JobId /*id*/) const { return true; }
  // Both may run other jobs meanwhile. Do not call them from a job, nor the second from a task.
  virtual void WaitForJob(JobId /*id*/, size_t /*worker_index*/) {}
  virtual void WaitForAllJobs() {}

 protected:
  virtual void DispatchTasks(size_t task_count, const Task& task, size_t /*tasks_per_worker*/) {
    for (size_t index = 0; index < task_count; ++index) task(index, 0);
  }
};

}  // namespace localemix
