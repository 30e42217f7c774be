#include "server/process/concurrent_tasks.h"

#include <algorithm>
#include <atomic>
#include <thread>
#include <vector>

namespace localemix {

void RunConcurrentTasks(size_t task_count, size_t max_thread_count,
                        const std::function<void(size_t task_index, size_t thread_index)>& task) {
  std::atomic<size_t> next_index = 0;
  std::vector<std::jthread> threads;
  while (threads.size() < std::min(task_count, max_thread_count)) {
    threads.emplace_back([&, thread_index = threads.size()] {
      for (size_t index = next_index++; index < task_count; index = next_index++) {
        task(index, thread_index);
      }
    });
  }
}

}  // namespace localemix
