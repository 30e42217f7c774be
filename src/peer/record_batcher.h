#pragma once

#include <vector>

#include "base/serialization.h"
#include "peer/peer_records.h"

namespace localemix {

// Packs a link's outgoing records into as few packets as their order allows. It keeps its storage,
// so it stops allocating once it has seen its largest burst.
class RecordBatcher {
 public:
  void AppendRecord(const PeerRecord& record) {
    const size_t size = GetSerializedSize(record);
    LOCALEMIX_CHECK(size <= kMaxPeerRecordsSize);
    if (batches_.empty() || batches_.back().size + size > kMaxPeerRecordsSize) {
      batches_.emplace_back();
    }
    bytes_.resize(bytes_.size() + size);
    Writer(MutableByteView(bytes_).last(size)).Write(record);
    batches_.back().size += size;
    batches_.back().voice_size += IsVoiceRecord(record) ? size : 0;
    urgency_ = std::max(urgency_, GetUrgency(record));
  }

  bool IsEmpty() const { return batches_.empty(); }
  // The highest since the batcher was empty.
  RecordUrgency GetHighestUrgency() const { return urgency_; }

  // Calls `consume(records, voice_size)` for each packet, and empties the batcher.
  template <typename Function>
  void DrainBatches(const Function& consume) {
    DrainFirstBatches(batches_.size(), consume);
    urgency_ = RecordUrgency::kDeferred;
  }
  // The same, but keeps the last packet, which must exist.
  template <typename Function>
  void DrainFullBatches(const Function& consume) {
    DrainFirstBatches(batches_.size() - 1, consume);
  }

 private:
  struct Batch {
    size_t size = 0;
    size_t voice_size = 0;
  };

  template <typename Function>
  void DrainFirstBatches(size_t batch_count, const Function& consume) {
    size_t offset = 0;
    for (const Batch& batch : std::span(batches_).first(batch_count)) {
      consume(ByteView(bytes_).subspan(offset, batch.size), batch.voice_size);
      offset += batch.size;
    }
    bytes_.erase(bytes_.begin(), bytes_.begin() + offset);
    batches_.erase(batches_.begin(), batches_.begin() + batch_count);
  }

  Bytes bytes_;
  std::vector<Batch> batches_;
  RecordUrgency urgency_ = RecordUrgency::kDeferred;
};

}  // namespace localemix
