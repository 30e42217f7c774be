#pragma once

#include <array>
#include <span>

#include "codec/opus_codec.h"
#include "sdk/splice.h"

namespace localemix {

// Decodes consecutive mixes into one stereo signal without steps, across losses and new encoders.
// It has no notion of time. A length counts the samples of one channel. Wait-free.
class MixDecoder {
 public:
  MixDecoder() = default;
  MixDecoder(const MixDecoder&) = delete;
  MixDecoder& operator=(const MixDecoder&) = delete;

  bool CanAppendMix() const { return GetBufferedLength() <= kMaxBacklogLength; }
  // A new `fencing_token` marks the first mix of another encoder. The mix replaces the last
  // `overlap_length` samples of its predecessor, as far as they are still buffered.
  void AppendMix(uint32_t fencing_token, ByteView payload, size_t overlap_length = 0);
  // Reads the buffered samples, then concealment, then silence. Stops early where the buffered
  // samples or one concealed mix end, and returns the length read.
  size_t ReadSamples(std::span<float> output);

  // Drops buffered concealment, so that the next mix starts at once, with a cross-fade.
  void InterruptConcealment();
  // Drops at most `max_length` buffered samples, inaudibly. Returns the length dropped.
  size_t SkipPitchPeriods(size_t max_length);
  // Cross-fades over `length` buffered samples, at most half of them, whatever the pitch.
  void SkipSamples(size_t length);
  bool IsConcealing() const { return is_concealing_; }
  // Forgets all audio, so that silence follows.
  void DiscardSignal();

  size_t GetBufferedLength() const { return buffered_.size() / kOutputChannels; }
  bool IsSilent() const { return buffered_.empty() && concealable_length_ == 0; }

 private:
  static constexpr size_t kMaxBacklogLength = 2 * kFrameSamples;
  // A new encoder's look-ahead and the mixer's fade-in hold no usable audio. Concealment from the
  // previous decoder replaces them, and fades out while the new encoder's noise settles.
  static constexpr size_t kBridgeLength = 2 * kSlotSamples;
  static constexpr size_t kBridgeFadeLength = 4 * kSlotSamples;

  // `kept_size` floats of `buffered_` precede the mix that has just been decoded.
  void ReplaceOverlap(size_t kept_size, size_t overlap_length);
  void ConcealSamples(std::span<float> samples);
  // Returns the buffer for a signal that replaces the next `hold_length` decoded samples, and then
  // fades out over `fade_length`.
  std::span<float> StartTransition(size_t hold_length, size_t fade_length);
  void ApplyTransition(std::span<float> samples);

  AudioDecoder decoder_{kOutputChannels};
  uint32_t fencing_token_ = 0;
  size_t mix_length_ = 0;          // Of the last decoded mix.
  size_t concealable_length_ = 0;  // Until concealment has faded to silence.
  bool is_concealing_ = false;
  std::array<float, kOutputChannels*(kMaxBacklogLength + kFrameSamples)> buffer_{};
  std::span<float> buffered_;  // The part of `buffer_` that is not read yet.
  std::array<float, kOutputChannels*(kBridgeLength + kBridgeFadeLength)> transition_buffer_{};
  std::span<float> transition_;  // The part of `transition_buffer_` that is not applied yet.
  size_t fade_length_ = 0;
};

}  // namespace localemix
