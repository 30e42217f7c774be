#pragma once

#include <algorithm>
#include <span>

#include "base/worker_pool.h"

namespace localemix {

// Calls `function(chunk, worker_index)` on `workers` for each run of `chunk_size` of `items`.
template <typename Item, typename Function>
void RunInChunks(WorkerPool& workers, std::span<Item> items, size_t chunk_size,
                 const Function& function) {
  if (items.empty()) return;
  workers.RunTasks((items.size() - 1) / chunk_size + 1, [&](size_t task, size_t worker_index) {
    const std::span<Item> rest = items.subspan(task * chunk_size);
    function(rest.first(std::min(rest.size(), chunk_size)), worker_index);
  });
}

}  // namespace localemix
