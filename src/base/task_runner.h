#pragma once

#include <functional>

#include "base/time.h"
#include "base/worker_pool.h"

namespace localemix {

// Runs a node's long computations, one at a time and in order. This base class runs them
// at once on the calling thread, in zero virtual time.
class TaskRunner {
 public:
  using Task = std::function<void()>;
  using Completion = std::function<void(Duration elapsed)>;

  virtual ~TaskRunner() = default;

  // Calls `task` on any thread, and then `completion` on the node's thread.
  virtual void RunTask(const Task& task, const Completion& completion) {
    task();
    completion(Duration{});
  }

  // For the parallel sections of a task.
  virtual WorkerPool& GetWorkers() { return serial_workers_; }

 private:
  WorkerPool serial_workers_;
};

inline TaskRunner& GetInlineTaskRunner() {
  static TaskRunner runner;
  return runner;
}

}  // namespace localemix
