#pragma once

#include <array>
#include <optional>

#include "base/ids.h"
#include "net/job_queue.h"

namespace localemix {

// A JobQueue for each JobPriority. The lowest bit of an ID selects the queue.
class PriorityJobQueue {
 public:
  std::optional<JobId> PushJob(Job& job, JobPriority priority) {
    return TagId(queues_[ToInteger(priority)].PushJob(job), ToInteger(priority));
  }
  bool RunNextJob(size_t worker_index) {
    return queues_[0].RunNextJob(worker_index) || queues_[1].RunNextJob(worker_index);
  }
  bool HasFinished(JobId id) const {
    return queues_[ToInteger(id) % 2].HasFinished(JobId{ToInteger(id) / 2});
  }
  size_t GetWaitingCount() const {
    return queues_[0].GetWaitingCount() + queues_[1].GetWaitingCount();
  }
  // Call it from one thread only.
  std::optional<JobId> FindUnfinishedJob() {
    const std::optional<JobId> id = TagId(queues_[0].FindOldestJob(), 0);
    return id ? id : TagId(queues_[1].FindOldestJob(), 1);
  }

 private:
  static std::optional<JobId> TagId(std::optional<JobId> id, size_t queue_index) {
    return id ? std::optional(JobId{2 * ToInteger(*id) + queue_index}) : std::nullopt;
  }

  std::array<JobQueue, 2> queues_;
};

}  // namespace localemix
