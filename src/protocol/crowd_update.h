#pragma once

// The message that tells a client which frames its crowded mixes hold.

#include <array>
#include <initializer_list>
#include <iterator>

#include "base/serialization.h"
#include "protocol/media.h"

namespace localemix {

// A list of SpeakerSummary values without their `missing_count` and `wait_slots`. It holds them
// encoded, because the start of a cheer makes a mixer write millions. Iteration ends at the first
// malformed one.
// NOLINTBEGIN(readability-identifier-naming): follows the standard container interface.
class CrowdChanges {
 public:
  static constexpr size_t kMaxChangeSize = 15;  // In bytes.

  class Iterator {
   public:
    using value_type = SpeakerSummary;
    using difference_type = ptrdiff_t;

    explicit Iterator(ByteView bytes = {}) : reader_(bytes) { ++*this; }
    const SpeakerSummary& operator*() const { return change_; }
    Iterator& operator++() {
      is_valid_ = reader_.Read(change_.speaker_id) && reader_.Read(change_.age) &&
                  reader_.Read(change_.best_route_ms) && reader_.Read(change_.level);
      return *this;
    }
    void operator++(int) { ++*this; }
    bool operator==(std::default_sentinel_t /*end*/) const { return !is_valid_; }

   private:
    Reader reader_;
    SpeakerSummary change_;
    bool is_valid_ = false;
  };

  CrowdChanges() = default;
  CrowdChanges(std::initializer_list<SpeakerSummary> changes) {
    for (const SpeakerSummary& change : changes) push_back(change);
  }

  [[gnu::flatten]] void push_back(const SpeakerSummary& change) {
    std::array<uint8_t, kMaxChangeSize> buffer;
    Writer writer(buffer);
    writer.Write(change.speaker_id);
    writer.Write(change.age);
    writer.Write(change.best_route_ms);
    writer.Write(change.level);
    bytes_.insert(bytes_.end(), buffer.data(), buffer.data() + writer.GetSize());
  }
  void clear() { bytes_.clear(); }
  bool empty() const { return bytes_.empty(); }
  Iterator begin() const { return Iterator(bytes_); }
  static std::default_sentinel_t end() { return {}; }
  size_t GetEncodedSize() const { return bytes_.size(); }

 private:
  Bytes bytes_;

 public:
  LOCALEMIX_FIELDS(bytes_)
};
// NOLINTEND(readability-identifier-naming)

// How the frames of a crowded mix differ from those of its predecessors. The control channel
// delivers every update, so a client knows each frame of each mix at any crowd size.
struct CrowdUpdate {
  // As an age in `changes`: from this mix on, no frame of that speaker starts.
  static constexpr CompactDelay kAbsentAge = kUnreachable;

  uint32_t fencing_token = 0;
  uint32_t number = 0;    // Consecutive under one token. Wraps around.
  TimePoint mix_start{};  // On the mixer's clock.
  bool is_first = false;  // Every speaker of earlier updates is absent, unless it is listed again.
  // A frame with this summary starts in the mix, and another every 20 ms until the speaker's next
  // change.
  CrowdChanges changes;
  LOCALEMIX_FIELDS(fencing_token, number, mix_start, is_first, changes)
};

}  // namespace localemix
