#pragma once

#include "base/task_runner.h"
#include "net/clock.h"
#include "net/event_loop.h"
#include "server/process/task_thread.h"

namespace localemix {

// Runs tasks on a thread of its own, and their completions on `loop`.
class ThreadTaskRunner : public TaskRunner {
 public:
  // `workers` serve the parallel sections of tasks. Without them, those run serially.
  explicit ThreadTaskRunner(EventLoop& loop, WorkerPool* workers = nullptr)
      : loop_(loop), workers_(workers) {}

  WorkerPool& GetWorkers() override {
    return workers_ == nullptr ? TaskRunner::GetWorkers() : *workers_;
  }

  void RunTask(const Task& task, const Completion& completion) override {
    thread_.PostTask([this, task, completion] {
      const TimePoint start = ReadClock();
      task();
      loop_.PostTask(std::bind_front(completion, ReadClock() - start));
    });
  }

 private:
  EventLoop& loop_;
  WorkerPool* workers_;
  TaskThread thread_;
};

}  // namespace localemix
