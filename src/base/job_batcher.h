#pragma once

#include <algorithm>
#include <deque>
#include <span>
#include <utility>
#include <vector>

#include "base/worker_pool.h"

namespace localemix {

// Collects one worker's items into background jobs. Items are reused with their previous contents,
// so nothing is allocated once enough jobs exist.
template <typename Item>
class JobBatcher {
 public:
  using Processor = std::function<void(std::span<Item> items, size_t worker_index)>;

  JobBatcher(WorkerPool& workers, size_t worker_index, Processor process,
             JobPriority priority = JobPriority::kHigh)
      : workers_(workers),
        worker_index_(worker_index),
        process_(std::move(process)),
        priority_(priority) {}
  JobBatcher(const JobBatcher&) = delete;
  JobBatcher& operator=(const JobBatcher&) = delete;
  ~JobBatcher() { workers_.WaitForAllJobs(); }

  // The result is valid until the next call of any function.
  Item& AddItem() {
    if (open_batch_ == nullptr) OpenBatch();
    if (open_batch_->size == open_batch_->items.size()) open_batch_->items.emplace_back();
    return open_batch_->items[open_batch_->size++];
  }
  size_t GetItemCount() const { return open_batch_ != nullptr ? open_batch_->size : 0; }

  // Both process the items that were added: in the background, or before returning.
  JobId PostItems() {
    Batch* batch = std::exchange(open_batch_, nullptr);
    if (batch == nullptr) return {};
    return batch->id = workers_.PostJob(*batch, priority_, worker_index_);
  }
  void ProcessItems() {
    if (Batch* batch = std::exchange(open_batch_, nullptr)) batch->Run(worker_index_);
  }

 private:
  struct Batch final : Job {
    explicit Batch(const Processor& process) : process(process) {}
    void Run(size_t worker_index) override { process({items.data(), size}, worker_index); }

    const Processor& process;
    std::vector<Item> items;
    size_t size = 0;
    JobId id{};
  };

  // Prefers the first batches, whose memory is the most likely to be cached.
  void OpenBatch() {
    const auto finished = std::find_if(batches_.begin(), batches_.end(), [&](const Batch& batch) {
      return workers_.HasFinished(batch.id);
    });
    open_batch_ = finished != batches_.end() ? &*finished : &batches_.emplace_back(process_);
    open_batch_->size = 0;
  }

  WorkerPool& workers_;
  size_t worker_index_;
  Processor process_;
  JobPriority priority_;
  std::deque<Batch> batches_;
  Batch* open_batch_ = nullptr;
};

}  // namespace localemix
