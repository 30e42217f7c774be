#pragma once

#include <vector>

#include "base/serialization.h"
#include "peer/peer_records.h"

namespace localemix {

// Packs a link's outgoing records into as few packets as their order allows. It keeps its storage,
// so it stops allocating once it has seen its largest burst.
class RecordBatcher {
 public:
  // `entry` joins the MessageRecord of the previous call if that is the last record, and has room.
  void AppendVoice(ByteView entry, TimePoint send_time) {
    if (open_voice_size_ == 0 || batches_.back().size + entry.size() > kMaxPeerRecordsSize)
      OpenVoiceRecord(entry.size());
    bytes_.insert(bytes_.end(), entry.begin(), entry.end());
    open_voice_size_ += entry.size();
    batches_.back().size += entry.size();
    batches_.back().voice_size += entry.size();
    uint8_t* header = &bytes_[bytes_.size() - open_voice_size_ - kVoiceHeader.size()];
    WriteSize(open_voice_size_ + 3, header + 1);
    WriteSize(open_voice_size_, header + 4);
    voice_time_ = std::min(voice_time_, send_time);
  }

  void AppendRecord(const PeerRecord& record) {
    open_voice_size_ = 0;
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
  // Of the calls of AppendRecord since the batcher was empty.
  RecordUrgency GetHighestUrgency() const { return urgency_; }
  // The earliest `send_time` since then.
  TimePoint GetVoiceTime() const { return voice_time_; }

  // Calls `consume(records, voice_size)` for each packet, and empties the batcher.
  template <typename Function>
  void DrainBatches(const Function& consume) {
    DrainFirstBatches(batches_.size(), consume);
    urgency_ = RecordUrgency::kDeferred;
    voice_time_ = kDistantFuture;
    open_voice_size_ = 0;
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

  // A PeerRecord up to the bytes of its message: the index of MessageRecord, the record's size, the
  // channel and the message's size. Each size has two bytes, so that it can grow in place.
  static constexpr std::array<uint8_t, 6> kVoiceHeader{1, 0, 0, ToInteger(PeerChannel::kVoice)};
  static_assert(std::is_same_v<std::variant_alternative_t<1, PeerRecord>, MessageRecord>);

  static void WriteSize(size_t size, uint8_t* bytes) {
    bytes[0] = static_cast<uint8_t>(size | 0x80);
    bytes[1] = static_cast<uint8_t>(size >> 7);
  }

  void OpenVoiceRecord(size_t entry_size) {
    LOCALEMIX_CHECK(entry_size > 0 && entry_size <= kMaxPeerMessageSize);
    if (batches_.empty() ||
        batches_.back().size + kVoiceHeader.size() + entry_size > kMaxPeerRecordsSize)
      batches_.emplace_back();
    bytes_.insert(bytes_.end(), kVoiceHeader.begin(), kVoiceHeader.end());
    batches_.back().size += kVoiceHeader.size();
    open_voice_size_ = 0;
  }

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
  TimePoint voice_time_ = kDistantFuture;
  size_t open_voice_size_ = 0;  // Of the message that ends `bytes_`, or 0 if no entry may join it.
};

}  // namespace localemix
