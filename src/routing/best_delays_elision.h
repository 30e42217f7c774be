#pragma once

// VoiceFrame::best_delays rarely changes, so most voice messages omit it.

#include <absl/container/flat_hash_map.h>

#include <span>

#include "protocol/media.h"

namespace localemix {

// A value for each stream that has had a frame within the last one to two `lifetime` periods.
template <typename Value>
class StreamCache {
 public:
  explicit StreamCache(Duration lifetime) : lifetime_(lifetime) {}

  // The result is valid until the next call.
  Value& FindOrAddValue(TimePoint now, const VoiceFrame& frame) {
    if (now >= sweep_time_ + lifetime_) {
      absl::erase_if(entries_,
                     [&](const auto& entry) { return entry.second.use_time + lifetime_ < now; });
      sweep_time_ = now;
    }
    Entry& entry = entries_[{frame.speaker_id, frame.stream_id}];
    entry.use_time = now;
    return entry.value;
  }

 private:
  struct Entry {
    TimePoint use_time;
    Value value;
  };

  Duration lifetime_;
  TimePoint sweep_time_ = kDistantPast;
  absl::flat_hash_map<std::pair<PlayerId, StreamId>, Entry> entries_;
};

class BestDelaysReceiver {
 public:
  // Stores the `best_delays` of `frame` or, if it has none, fills in the last ones of its stream.
  void RestoreDelays(TimePoint now, VoiceFrame& frame);

 private:
  // Outlasts the sender's entry by the longest wait of a frame.
  StreamCache<std::pair<SiteDelays, UnixTime>> streams_{3 * kMaxFrameWait};
};

}  // namespace localemix
