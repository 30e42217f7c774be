#include "mixing/shared_frame_cache.h"

#include <utility>

#include "base/random.h"

namespace localemix {

SharedFrame SharedStream::FindOrClaimFrame(FrameKey key,
                                           const std::shared_ptr<DecodedFrame>& candidate) {
  Entry& entry = entries_[key.sequence % entries_.size()];
  if (entry.is_locked.test_and_set(std::memory_order_acquire)) return nullptr;
  SharedFrame evicted;  // Freed after the unlock.
  const auto distance = static_cast<int32_t>(key.sequence - entry.key.sequence);
  if (!entry.frame || distance > 0 ||
      (distance == 0 && key.has_predecessor && !entry.key.has_predecessor)) {
    entry.key = key;
    evicted = std::exchange(entry.frame, candidate);
  }
  SharedFrame frame = entry.key.sequence == key.sequence ? entry.frame : SharedFrame(candidate);
  entry.is_locked.clear(std::memory_order_release);
  return frame;
}

std::shared_ptr<SharedStream> SharedFrameCache::OpenStream(PlayerId speaker_id,
                                                           StreamId stream_id) {
  Shard& shard = shards_[HashInteger(ToInteger(speaker_id)) % shards_.size()];
  const std::unique_lock lock(shard.mutex, std::try_to_lock);
  if (!lock) return nullptr;
  if (shard.streams.size() > shard.cleanup_size) {
    absl::erase_if(shard.streams, [](const auto& entry) { return entry.second.expired(); });
    shard.cleanup_size = 2 * shard.streams.size();
  }
  std::weak_ptr<SharedStream>& entry = shard.streams[{speaker_id, stream_id}];
  std::shared_ptr<SharedStream> stream = entry.lock();
  if (!stream) entry = stream = std::make_shared<SharedStream>();
  return stream;
}

}  // namespace localemix
