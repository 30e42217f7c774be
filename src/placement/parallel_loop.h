#pragma once

#include <algorithm>

#include "base/worker_pool.h"

namespace localemix {

// Calls `body(begin, end)` in parallel, for consecutive ranges that cover the indices below
// `count`.
template <typename Body>
void ForEachRange(WorkerPool& workers, size_t count, const Body& body) {
  constexpr size_t kRangeSize = 1024;
  workers.RunTasks((count + kRangeSize - 1) / kRangeSize, [&](size_t task_index, size_t) {
    body(task_index * kRangeSize, std::min(count, (task_index + 1) * kRangeSize));
  });
}

// Calls `body(index)` in parallel, for each index below `count`.
template <typename Body>
void ForEachIndex(WorkerPool& workers, size_t count, const Body& body) {
  ForEachRange(workers, count, [&](size_t begin, size_t end) {
    for (size_t index = begin; index < end; ++index) body(index);
  });
}

}  // namespace localemix
