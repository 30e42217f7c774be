#pragma once

#include <boost/smart_ptr/intrusive_ptr.hpp>

#include "base/prefetch.h"
#include "codec/batch_decoder.h"
#include "dsp/crowd_kernel.h"
#include "speakers/object_pool.h"
#include "speakers/slot.h"

namespace localemix {

inline constexpr uint8_t kQuietLevel = 62;  // In dB below full scale.

// The samples of one voice frame, in the formats of both kernels. Immutable after Finish.
class DecodedFrame {
 public:
  using Pool = ObjectPool<DecodedFrame>;

  // The samples are uninitialized. All frames of `pool` have the same `layout`. The last reference
  // returns the frame to `pool`.
  static boost::intrusive_ptr<DecodedFrame> Allocate(Pool& pool, SampleLayout layout);
  virtual ~DecodedFrame() = default;

  // Derives the other fields from `samples`. `predecessor` is the frame directly before it in the
  // talk spurt, or null. Returns false, and silences the frame, if `is_decoded` is false or the
  // samples are impossibly loud.
  bool Finish(const DecodedFrame* predecessor, bool is_decoded);
  // Without its predecessor, a frame would click if it were played after that.
  bool HasPredecessor() const { return has_predecessor_; }

  // With SampleLayout::kPadding samples of the predecessor before it, and as many zeros after it.
  const Source& GetSource() const { return source_; }
  uint8_t GetLevel() const { return level_; }  // As in SpeakerSummary.

  DecodeRequest MakeRequest(const DecodedFrame* predecessor, ByteView payload);
  // Prefetches what decoding the next frame reads of this one.
  void PrefetchState() const {
    PrefetchObject(*this);
    const std::span tail = samples_.last(SampleLayout::kPadding);
    PrefetchBytes(tail.data(), tail.size_bytes());
  }

 protected:
  DecodedFrame(std::span<float> samples, int16_t* mantissas)
      : samples_(samples), mantissas_(mantissas) {}

 private:
  // NOLINTBEGIN(readability-identifier-naming): boost::intrusive_ptr calls these.
  friend void intrusive_ptr_add_ref(const DecodedFrame* frame) { ++frame->reference_count_; }
  friend void intrusive_ptr_release(const DecodedFrame* frame) {
    if (--frame->reference_count_ == 0)
      frame->pool_->ReturnObject(std::unique_ptr<DecodedFrame>(const_cast<DecodedFrame*>(frame)));
  }
  // NOLINTEND(readability-identifier-naming)

  bool has_predecessor_ = false;
  uint8_t level_ = 0;
  mutable uint32_t reference_count_ = 0;
  Pool* pool_ = nullptr;
  Source source_;
  std::span<float> samples_;
  int16_t* mantissas_;
  DecoderState state_;
};

// Its count is not atomic: only the owner of the frame's pool may copy or destroy a reference.
using DecodedReference = boost::intrusive_ptr<const DecodedFrame>;

}  // namespace localemix
