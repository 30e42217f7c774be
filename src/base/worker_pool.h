#pragma once

#include <cstddef>
#include <functional>

namespace localemix {

// A parallel for loop. This base class runs it on the calling thread.
class WorkerPool {
 public:
  using Task = std::function<void(size_t task_index, size_t worker_index)>;

  virtual ~WorkerPool() = default;

  // Calls `task(task_index, worker_index)` for each index below `task_count`, and returns when
  // all calls have. The caller is worker 0.
  template <typename Function>
  void RunTasks(size_t task_count, const Function& task) {
    DispatchTasks(task_count, Task(std::cref(task)));
  }

 protected:
  virtual void DispatchTasks(size_t task_count, const Task& task) {
    for (size_t index = 0; index < task_count; ++index) task(index, 0);
  }
};

}  // namespace localemix
