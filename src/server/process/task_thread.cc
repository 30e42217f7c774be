#include "server/process/task_thread.h"

namespace localemix {

TaskThread::TaskThread()
    : thread_([this](const std::stop_token& stop_token) {
        while (const std::function<void()> task = WaitForTask(stop_token)) task();
      }) {}

void TaskThread::PostTask(std::function<void()> task) {
  const std::lock_guard lock(mutex_);
  tasks_.push_back(std::move(task));
  condition_.notify_one();
}

std::function<void()> TaskThread::WaitForTask(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  condition_.wait(lock, stop_token, [this] { return !tasks_.empty(); });
  if (stop_token.stop_requested()) return nullptr;
  std::function<void()> task = std::move(tasks_.front());
  tasks_.pop_front();
  return task;
}

}  // namespace localemix
