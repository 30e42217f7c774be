#pragma once

// Opus in its restricted low-delay mode (CELT only), whose look-ahead is kCodecLookAhead.
// Samples are floats with a full scale of 1. Stereo samples are interleaved, left first.

#include <memory>
#include <span>

#include "base/bytes.h"
#include "protocol/media.h"

struct OpusEncoder;
struct OpusDecoder;

namespace localemix {

// The defaults are those of a microphone's voice frames.
struct EncoderSettings {
  int channel_count = 1;          // 1 for voice frames, 2 for mixes.
  int complexity = 5;             // 0 to 10.
  int bitrate = 32000;            // Bit/s.
  int sample_rate = kSampleRate;  // Of the input. A decoder may use any other rate.
};

class AudioEncoder {
 public:
  // Aborts if libopus rejects `settings`.
  explicit AudioEncoder(const EncoderSettings& settings = {});

  // Encodes 5, 10 or 20 ms of `samples` into a prefix of `buffer`, and returns that prefix.
  ByteView Encode(std::span<const float> samples, MutableByteView buffer);
  void SetComplexity(int complexity);
  void SetBitrate(int bitrate);

 private:
  std::unique_ptr<OpusEncoder, void (*)(OpusEncoder*)> encoder_;
  int channel_count_;
};

class AudioDecoder {
 public:
  // `channel_count` is 1 for voice frames and 2 for mixes.
  explicit AudioDecoder(int channel_count, int sample_rate = kSampleRate);

  // Decodes `payload` into a prefix of `buffer`, and returns that prefix. The result is empty if
  // `payload` is empty, malformed or longer than `buffer`.
  std::span<float> Decode(ByteView payload, std::span<float> buffer);
  // Fills `samples`, a multiple of 2.5 ms, with an extrapolation that replaces a lost packet.
  void ConcealLoss(std::span<float> samples);
  // Prepares for an unrelated stream.
  void Reset();

 private:
  std::unique_ptr<OpusDecoder, void (*)(OpusDecoder*)> decoder_;
  int channel_count_;
};

}  // namespace localemix
