#pragma once

#include <algorithm>
#include <span>

#include "base/worker_pool.h"

namespace localemix {

inline constexpr size_t kMaxListenersPerTask = 16;
inline constexpr size_t kListenersPerWorker = 16;

// Calls `function(chunk, worker_index)` on `workers` for each run of `chunk_size` of `items`.
// It takes `items_per_worker` items to justify the wake-up of a worker.
template <typename Item, typename Function>
void RunInChunks(WorkerPool& workers, std::span<Item> items, size_t chunk_size,
                 size_t items_per_worker, const Function& function) {
  if (items.empty()) return;
  workers.RunTasks((items.size() - 1) / chunk_size + 1,
                   [&](size_t task, size_t worker_index) {
                     const std::span<Item> rest = items.subspan(task * chunk_size);
                     function(rest.first(std::min(rest.size(), chunk_size)), worker_index);
                   },
                   std::max<size_t>(items_per_worker / chunk_size, 1));
}

}  // namespace localemix
