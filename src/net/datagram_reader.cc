#include "net/datagram_reader.h"

#include <algorithm>

namespace localemix {
namespace {

// A batch takes about 0.05 ms.
constexpr size_t kBatchSize = 24;
constexpr size_t kBatchesPerWorker = 2;
constexpr size_t kMaxBatchCount = 32;
static_assert(kBatchSize <= kDatagramBatchSize);

}  // namespace

size_t DatagramReader::ReadDatagrams(Node& node, TimePoint now) {
  size_t count = 0;
  for (bool has_backlog = true; has_backlog;) {
    const size_t expected_count = std::max(count, previous_count_);
    has_backlog = ReadBatches(node, std::min(expected_count / kBatchSize + 1, kMaxBatchCount)) &&
                  datagrams_.back()->arrival < now;
    for (const ReceivedDatagram* datagram : datagrams_) node.ReceivePreparedDatagram(*datagram);
    count += datagrams_.size();
  }
  return previous_count_ = count;
}

bool DatagramReader::ReadBatches(const Node& node, size_t batch_count) {
  while (batches_.size() < batch_count) batches_.emplace_back();
  const auto read_batch = [&](size_t index, size_t /*worker_index*/) {
    Batch& batch = batches_[index];
    batch.datagrams = socket_.ReceiveBatch(batch.buffer, kBatchSize);
    for (ReceivedDatagram& datagram : batch.datagrams) node.PrepareDatagram(datagram);
  };
  workers_.RunTasks(batch_count, read_batch, kBatchesPerWorker);

  datagrams_.clear();
  for (size_t index = 0; index < batch_count; ++index) {
    for (const ReceivedDatagram& datagram : batches_[index].datagrams)
      datagrams_.push_back(&datagram);
  }
  std::sort(datagrams_.begin(), datagrams_.end(), [](const auto* left, const auto* right) {
    return std::pair(left->arrival, left) < std::pair(right->arrival, right);
  });
  return datagrams_.size() == batch_count * kBatchSize;
}

}  // namespace localemix
