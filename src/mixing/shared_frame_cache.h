#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <atomic>
#include <mutex>

#include "mixing/decoded_frame.h"

namespace localemix {

// The newest decoded frames of one speaker, for all engines that hear it. Thread-safe and
// wait-free.
class SharedStream {
 public:
  struct FrameKey {
    uint32_t sequence = 0;
    // A frame that was decoded without its predecessor would click after that predecessor.
    bool has_predecessor = false;
  };

  // Returns the frame that another engine has claimed for `key`, published or not. Otherwise
  // returns `candidate`, which the caller must then publish. Returns null if the entry is locked.
  SharedFrame FindOrClaimFrame(FrameKey key, const std::shared_ptr<DecodedFrame>& candidate);
  void PrefetchEntry(uint32_t sequence) const {
    PrefetchObject(entries_[sequence % entries_.size()]);
  }

 private:
  struct Entry {
    std::atomic_flag is_locked;
    FrameKey key;
    SharedFrame frame;
  };

  // By sequence. They cover the longest lag of an engine, which is kMaxPositionAge, and the
  // differences between jitter buffers. An engine that has to decode alone falls further behind.
  std::array<Entry, 16> entries_;
};

// Lets the engines of one mixer decode each frame about once. Thread-safe, and never blocks.
class SharedFrameCache {
 public:
  // A stream and its frames live while an engine holds it. Returns null if its shard is locked.
  std::shared_ptr<SharedStream> OpenStream(PlayerId speaker_id, StreamId stream_id);

 private:
  struct Shard {
    std::mutex mutex;
    absl::flat_hash_map<std::pair<PlayerId, StreamId>, std::weak_ptr<SharedStream>> streams;
    size_t cleanup_size = 0;  // Expired streams are erased once `streams` is larger.
  };

  std::array<Shard, 64> shards_;
};

}  // namespace localemix
