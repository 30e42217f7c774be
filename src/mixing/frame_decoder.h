#pragma once

#include <optional>

#include "codec/opus_codec.h"
#include "dsp/kernel.h"
#include "mixing/jitter_buffer.h"

namespace localemix {

struct DecodedFrame {
  // 20 ms, with SampleLayout::kPadding samples of the previous frame before them. Null if the
  // frame is not decoded.
  const float* samples = nullptr;
  uint8_t level = 0;  // As in SpeakerSummary.
};

struct DecodeCounts {
  uint64_t decoded_frames = 0;
  uint64_t invalid_frames = 0;  // Replaced with silence.
};

// Decodes the released frames of one JitterBuffer, and keeps the samples of the newest.
class FrameDecoder {
 public:
  FrameDecoder(Codec codec, SampleLayout layout);

  // Call after each JitterBuffer::ReleaseNextFrame.
  void CountReleasedFrame() { ++pending_count_; }
  bool IsUpToDate() const { return pending_count_ == 0; }

  // Sets whether a start in mid-spurt first decodes some earlier frames. If not, the first few
  // frames have wrong band energies.
  void SetPriming(bool is_enabled) { is_priming_enabled_ = is_enabled; }
  // Makes the samples of the last `frame_count` released frames available.
  void DecodeLastFrames(const JitterBuffer& buffer, size_t frame_count, DecodeCounts& counts);

  // `frame_index` is that of a released frame.
  DecodedFrame FindFrame(const JitterBuffer& buffer, size_t frame_index) const {
    // Wraps around for a frame that is newer than the last decoded one.
    const size_t age = buffer.GetReleasedCount() - 1 - frame_index - pending_count_;
    if (age >= decoded_count_) return {};
    const size_t index = age <= last_index_ ? last_index_ - age : last_index_ + capacity_ - age;
    return {&samples_[GetOffset(index)], levels_[index]};
  }

 private:
  size_t GetOffset(size_t index) const {
    return SampleLayout::kPadding + index * (2 * SampleLayout::kPadding + frame_size_);
  }
  void Restart(size_t frame_count);
  // Decodes the last few frames of the spurt that precede the one at `frame_index`.
  void PrimeDecoder(const JitterBuffer& buffer, size_t frame_index, DecodeCounts& counts);
  void AdvanceRing();
  bool DecodeNextFrame(const BufferedFrame& frame);
  bool DecodePayload(const BufferedFrame& frame, std::span<float> samples);

  AlignedSamples samples_;  // A ring of `capacity_` padded frames.
  uint32_t frame_size_;
  uint32_t pending_count_ = 0;  // Frames released after the last decoded one.
  uint8_t decoded_count_ = 0;
  uint8_t capacity_ = 0;
  uint8_t last_index_ = 0;
  bool is_priming_enabled_ = true;
  std::array<uint8_t, JitterBuffer::kMaxCapacity> levels_{};
  Codec codec_;
  SampleLayout layout_;
  std::optional<AudioDecoder> opus_;
};

}  // namespace localemix
