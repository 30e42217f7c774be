#pragma once

#include <vector>

#include "base/serialization.h"
#include "routing/peer_records.h"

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
  }

  bool IsEmpty() const { return batches_.empty(); }

  // Calls `consume(records, voice_count)` for each packet, and empties the batcher.
  template <typename Function>
  void DrainBatches(const Function& consume) {
    ByteView remainder = bytes_;
    for (const Batch& batch : batches_) {
      consume(remainder.first(batch.size), batch.voice_count);
      remainder = remainder.subspan(batch.size);
    }
    bytes_.clear();
    batches_.clear();
  }

 private:
  struct Batch {
    size_t size = 0;
    uint32_t voice_count = 0;
  };

  Bytes bytes_;
  std::vector<Batch> batches_;
};

}  // namespace localemix
