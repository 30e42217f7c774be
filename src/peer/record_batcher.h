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
    batches_.back().voice_count += IsVoiceRecord(record) ? 1 : 0;
    has_unpaced_record_ |= !IsPacedRecord(record);
  }

  bool IsEmpty() const { return batches_.empty(); }
  bool HasUnpacedRecord() const { return has_unpaced_record_; }

  // Calls `consume(records, voice_count)` for each packet, and empties the batcher.
  template <typename Function>
  void DrainBatches(const Function& consume) {
    DrainFirstBatches(batches_.size(), consume);
    has_unpaced_record_ = false;
  }
  // The same, but keeps the last packet, which must exist.
  template <typename Function>
  void DrainFullBatches(const Function& consume) {
    DrainFirstBatches(batches_.size() - 1, consume);
  }

 private:
  struct Batch {
    size_t size = 0;
    uint32_t voice_count = 0;
  };

  template <typename Function>
  void DrainFirstBatches(size_t batch_count, const Function& consume) {
    size_t offset = 0;
    for (const Batch& batch : std::span(batches_).first(batch_count)) {
      consume(ByteView(bytes_).subspan(offset, batch.size), batch.voice_count);
      offset += batch.size;
    }
    bytes_.erase(bytes_.begin(), bytes_.begin() + offset);
    batches_.erase(batches_.begin(), batches_.begin() + batch_count);
  }

  Bytes bytes_;
  std::vector<Batch> batches_;
  bool has_unpaced_record_ = false;
};

}  // namespace localemix
