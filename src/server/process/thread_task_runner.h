#pragma once

#include "base/task_runner.h"
#include "net/clock.h"
#include "server/process/task_thread.h"

namespace localemix {

// Runs tasks on a thread of its own, and passes their completions to `post_completion`.
class ThreadTaskRunner : public TaskRunner {
 public:
  // `workers` serve the parallel sections of tasks. Without them, those run serially.
  explicit ThreadTaskRunner(TaskPoster post_completion, WorkerPool* workers = nullptr)
      : post_completion_(std::move(post_completion)), workers_(workers) {}

  WorkerPool& GetWorkers() override {
    return workers_ == nullptr ? TaskRunner::GetWorkers() : *workers_;
  }

  void RunTask(const Task& task, const Completion& completion) override {
    thread_.PostTask([this, task, completion] {
      const TimePoint start = ReadClock();
      task();
      post_completion_(std::bind_front(completion, ReadClock() - start));
    });
  }

 private:
  TaskPoster post_completion_;
  WorkerPool* workers_;
  TaskThread thread_;
};

}  // namespace localemix
