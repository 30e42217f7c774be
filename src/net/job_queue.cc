#include "net/job_queue.h"

#include <algorithm>

#include "base/ids.h"

namespace localemix {

JobQueue::JobQueue() {
  for (uint64_t index = 0; index < kCapacity; ++index) cells_[index].state = kCapacity + index;
}

std::optional<JobId> JobQueue::PushJob(Job& job) {
  for (uint64_t id = next_push_id_;;) {
    Cell& cell = cells_[id % kCapacity];
    if (cell.state < id) return std::nullopt;
    if (!next_push_id_.compare_exchange_weak(id, id + 1)) continue;
    cell.job = &job;
    cell.state = id + 1;
    return JobId{id};
  }
}

bool JobQueue::RunNextJob(size_t worker_index) {
  for (uint64_t id = next_run_id_;;) {
    Cell& cell = cells_[id % kCapacity];
    if (cell.state <= id) return false;
    if (!next_run_id_.compare_exchange_weak(id, id + 1)) continue;
    cell.job->Run(worker_index);
    cell.state = id + kCapacity;
    return true;
  }
}

bool JobQueue::HasFinished(JobId id) const {
  return cells_[ToInteger(id) % kCapacity].state >= ToInteger(id) + kCapacity;
}

std::optional<JobId> JobQueue::FindOldestJob() {
  finished_end_ = std::max(finished_end_, next_push_id_ - kCapacity);
  for (; finished_end_ < next_push_id_; ++finished_end_) {
    if (!HasFinished(JobId{finished_end_})) return JobId{finished_end_};
  }
  return std::nullopt;
}

size_t JobQueue::GetWaitingCount() const {
  const uint64_t next_run_id = next_run_id_;  // Read first, so that it is not the greater one.
  return next_push_id_ - next_run_id;
}

}  // namespace localemix
