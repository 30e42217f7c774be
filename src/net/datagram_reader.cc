#include "net/datagram_reader.h"

#include <algorithm>

#include "net/clock.h"

namespace localemix {
namespace {

// They take about 0.1 ms.
constexpr size_t kDatagramsPerWorker = 40;

}  // namespace

size_t DatagramReader::ReadDatagrams(Node& node, TimePoint now) {
  size_t count = 0;
  for (bool has_backlog = true; has_backlog && ReadClock() < now + kMaxReadTime;
       count += merged_.size()) {
    ReadBatches(node, std::max(count, previous_count_));
    has_backlog = std::any_of(batches_.begin(), batches_.end(), [&](const Batch& batch) {
      return batch.datagrams.size() == kDatagramBatchSize && batch.datagrams.back().arrival < now;
    });
    MergeBatches();
    node.ReceivePreparedDatagrams(merged_);
  }
  return previous_count_ = count;
}

void DatagramReader::ReadBatches(const Node& node, size_t expected_count) {
  const auto read_batch = [&](size_t index, size_t /*worker_index*/) {
    Batch& batch = batches_[index];
    batch.datagrams = sockets_[index].ReceiveBatch(batch.buffer);
    for (ReceivedDatagram& datagram : batch.datagrams) node.PrepareDatagram(datagram);
  };
  workers_.RunTasks(
      sockets_.size(), read_batch,
      1 + sockets_.size() * kDatagramsPerWorker / (expected_count + kDatagramsPerWorker));
}

void DatagramReader::MergeBatches() {
  merged_.clear();
  for (const Batch& batch : batches_)
    merged_.insert(merged_.end(), batch.datagrams.begin(), batch.datagrams.end());
  std::sort(merged_.begin(), merged_.end(), [](const auto& left, const auto& right) {
    return std::pair(left.arrival, left.data.data()) < std::pair(right.arrival, right.data.data());
  });
}

}  // namespace localemix
