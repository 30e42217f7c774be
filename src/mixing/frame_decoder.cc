#include "mixing/frame_decoder.h"

#include <algorithm>

namespace localemix {

void FrameDecoder::SeekLastFrames(size_t frame_count, size_t min_capacity) {
  if (frame_count > frames_.capacity()) frames_.set_capacity(std::max(frame_count, min_capacity));
  if (frame_count >= pending_count_ && frame_count <= pending_count_ + frames_.size()) return;
  frames_.clear();
  pending_count_ = frame_count;
}

void FrameDecoder::CommitNextFrame() {
  frames_.push_front(std::move(next_frame_));
  last_sequence_ = next_sequence_;
  --pending_count_;
}

void FrameDecoder::PrefetchFrames() const {
  constexpr size_t kControlBlockSize = 64;  // std::allocate_shared puts it before the frame.
  const auto prefetch_header = [](const SharedFrame& frame) {
    if (frame)
      PrefetchBytes(reinterpret_cast<const char*>(frame.get()) - kControlBlockSize,
                    2 * kControlBlockSize);
  };
  if (stream_) stream_->PrefetchEntry(last_sequence_ + 1);
  prefetch_header(next_frame_);
  if (frames_.empty()) return;
  prefetch_header(frames_.front());
  prefetch_header(frames_.back());
}

}  // namespace localemix
