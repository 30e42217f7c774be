#pragma once

#include <cstddef>
#include <functional>

namespace localemix {

// Runs tasks that block on I/O, on at most `max_thread_count` new threads, and waits for all.
void RunConcurrentTasks(size_t task_count, size_t max_thread_count,
                        const std::function<void(size_t task_index, size_t thread_index)>& task);

}  // namespace localemix
