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

}  // namespace localemix
