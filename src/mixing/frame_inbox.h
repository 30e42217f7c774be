#pragma once

#include <algorithm>
#include <array>
#include <span>
#include <utility>

#include "base/prefetch.h"
#include "mixing/speaker_table.h"

namespace localemix {

// Holds a few received frames, so that the cache misses of their speakers overlap.
class FrameInbox {
 public:
  struct Entry {
    TimePoint arrival{};
    VoiceFrame frame;
    std::array<uint8_t, kMaxVoicePayloadSize> payload;  // What `frame.payload` views.
  };

  bool IsFull() const { return size_ == kCapacity; }

  void AddFrame(TimePoint arrival, const VoiceFrame& frame) {
    Entry& entry = entries_[size_++];
    entry.arrival = arrival;
    entry.frame = frame;
    entry.frame.payload = {
        entry.payload.begin(),
        std::copy(frame.payload.begin(), frame.payload.end(), entry.payload.begin())};
  }

  // Also prefetches what inserting them into `speakers` needs. The result is valid until AddFrame.
  std::span<const Entry> TakeFrames(const SpeakerTable& speakers) {
    const std::span entries(entries_.data(), std::exchange(size_, 0));
    BoundedVector<const Speaker*, kCapacity> known_speakers;
    for (const Entry& entry : entries) {
      const Speaker* speaker = speakers.FindSpeaker(entry.frame.speaker_id, entry.frame.stream_id);
      if (speaker == nullptr) continue;
      PrefetchObject(*speaker);
      known_speakers.push_back(speaker);
    }
    for (const Speaker* speaker : known_speakers) speaker->buffer.PrefetchNewestFrames();
    return entries;
  }

 private:
  static constexpr size_t kCapacity = 16;

  std::array<Entry, kCapacity> entries_;
  size_t size_ = 0;
};

}  // namespace localemix
