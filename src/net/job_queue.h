#pragma once

#include <array>
#include <atomic>
#include <optional>

#include "base/worker_pool.h"

namespace localemix {

// A bounded, lock-free FIFO queue for any number of threads, so that a preempted thread holds up
// only its own job. A job occupies its cell until it has finished.
class JobQueue {
 public:
  static constexpr uint64_t kCapacity = 4096;

  JobQueue();

  // Returns nullopt while the job that was pushed kCapacity jobs earlier is unfinished.
  std::optional<JobId> PushJob(Job& job);
  // Returns false if no job is waiting.
  bool RunNextJob(size_t worker_index);

  bool HasFinished(JobId id) const;
  size_t GetWaitingCount() const;
  // Returns the first unfinished job. Call it from one thread only.
  std::optional<JobId> FindOldestJob();

 private:
  // For the ID `n`, `state` is `n` while the cell is free, `n + 1` once the job is pushed, and at
  // least `n + kCapacity` once it has finished.
  struct alignas(64) Cell {
    std::atomic<uint64_t> state;
    Job* job = nullptr;
  };

  std::array<Cell, kCapacity> cells_;
  alignas(64) std::atomic<uint64_t> next_push_id_ = kCapacity;
  alignas(64) std::atomic<uint64_t> next_run_id_ = kCapacity;
  uint64_t finished_end_ = kCapacity;  // All jobs before it have finished.
};

}  // namespace localemix
