#include "loadtest/datagram_router.h"

namespace localemix {

void DatagramInbox::AppendBatch(Bytes& batch) {
  const std::lock_guard lock(mutex_);
  batch_.insert(batch_.end(), batch.begin(), batch.end());
  batch.clear();
}

void DatagramInbox::TakeBatch(Bytes& batch) {
  batch.clear();
  const std::lock_guard lock(mutex_);
  batch.swap(batch_);
}

void DatagramRouter::Flush() {
  for (size_t index = 0; index < batches_.size(); ++index) {
    if (!batches_[index].empty()) inboxes_[index].AppendBatch(batches_[index]);
  }
}

}  // namespace localemix
