#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

namespace localemix {

// Queues a task for another thread, as EventLoop::PostTask and TaskThread::PostTask do.
using TaskPoster = std::function<void(std::function<void()>)>;

// Runs tasks in order on its own thread. The destructor waits for the running task, and drops the
// queued ones.
class TaskThread {
 public:
  TaskThread();

  // Thread-safe.
  void PostTask(std::function<void()> task);

 private:
  // Returns an empty function once a stop is requested.
  std::function<void()> WaitForTask(const std::stop_token& stop_token);

  std::mutex mutex_;
  std::condition_variable_any condition_;
  std::deque<std::function<void()>> tasks_;
  std::jthread thread_;
};

}  // namespace localemix
