#pragma once

#include <boost/circular_buffer.hpp>

#include "mixing/jitter_buffer.h"
#include "mixing/shared_frame_cache.h"

namespace localemix {

// Tracks which frames of one JitterBuffer are decoded, and holds the newest of them. DecodeQueue
// supplies the frames one at a time. The "next frame" is the one after the last decoded frame.
class FrameDecoder {
 public:
  // Call after each JitterBuffer::ReleaseNextFrame.
  void CountReleasedFrame() { ++pending_count_; }
  bool IsUpToDate() const { return pending_count_ == 0; }

  // `frame_index` is that of a released frame. Returns null if that is not decoded.
  const DecodedFrame* FindFrame(const JitterBuffer& buffer, size_t frame_index) const {
    // Wraps around for a frame that is newer than the last decoded one.
    const size_t age = GetNextIndex(buffer) - 1 - frame_index;
    return age < frames_.size() ? frames_[age].get() : nullptr;
  }

  // Moves the next frame so that the last `frame_count` released frames are held once the decoder
  // is up to date. From then on it holds at least `min_capacity` frames.
  void SeekLastFrames(size_t frame_count, size_t min_capacity);
  // The next frame's index in `buffer`, which may not have received it yet.
  size_t GetNextIndex(const JitterBuffer& buffer) const {
    return buffer.GetReleasedCount() - pending_count_;
  }
  // Returns the last decoded frame if `frame` directly follows it in a talk spurt, or null.
  const DecodedFrame* FindPredecessor(const BufferedFrame& frame) const {
    const bool has_predecessor =
        !frames_.empty() && frame.spurt_index > 0 && frame.sequence == last_sequence_ + 1;
    return has_predecessor ? frames_.front().get() : nullptr;
  }

  // `decoded` may be unpublished.
  void SetNextFrame(uint32_t sequence, SharedFrame decoded) {
    next_sequence_ = sequence;
    next_frame_ = std::move(decoded);
  }
  const DecodedFrame* FindNextFrame(uint32_t sequence) const {
    return sequence == next_sequence_ ? next_frame_.get() : nullptr;
  }
  // The next frame must be released and published.
  void CommitNextFrame();
  // Prefetches what claiming and committing the next frame need.
  void PrefetchFrames() const;

  // Returns null while `cache` is locked.
  SharedStream* OpenStream(SharedFrameCache& cache, PlayerId speaker_id, StreamId stream_id) {
    if (!stream_) stream_ = cache.OpenStream(speaker_id, stream_id);
    return stream_.get();
  }

 private:
  uint32_t pending_count_ = 0;  // Frames released after the last decoded one.
  uint32_t last_sequence_ = 0;
  uint32_t next_sequence_ = 0;
  SharedFrame next_frame_;
  boost::circular_buffer<SharedFrame> frames_;  // Newest first.
  std::shared_ptr<SharedStream> stream_;
};

}  // namespace localemix
