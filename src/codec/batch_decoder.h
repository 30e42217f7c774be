#pragma once

// Decodes many voice frames at once, one in each SIMD lane. It accepts the subset of Opus that
// docs/protocol.md defines under "Voice payload", and matches libopus on it up to rounding. At
// 24 kHz it has the same levels within 0.3 dB, and the same phase up to 7 kHz.

#include <array>
#include <memory>
#include <span>

#include "base/bytes.h"

namespace localemix {

// What a frame leaves for its successor. The default value starts a stream, at any frame.
struct DecoderState {
  // The range decoder's, as OPUS_GET_FINAL_RANGE returns it. It seeds the next frame's noise.
  uint32_t final_range = 0;
  std::array<float, 112> history{};
};

struct DecodeRequest {
  const DecoderState* previous = nullptr;
  DecoderState* next = nullptr;  // May equal `previous`, but no state of another request.
  ByteView payload;              // Untrusted.
  std::span<float> samples;      // 20 ms of mono at 24 or 48 kHz, with a full scale of 1.
  // The result. If false, `samples` are zero and `next` is the default state.
  bool is_valid = false;
};

// Holds only scratch memory. Not thread-safe.
class BatchDecoder {
 public:
  // The implementation for one instruction set.
  struct Kernel {
    virtual ~Kernel() = default;
    virtual size_t GetLaneCount() const = 0;
    // Takes from 1 to GetLaneCount() requests.
    virtual void DecodeLanes(std::span<DecodeRequest> requests) = 0;
  };

  // A multiple of the lane count of every instruction set.
  static constexpr size_t kBatchSize = 16;

  BatchDecoder();

  // Takes any number of requests with one sample rate. No result depends on another request.
  void DecodeFrames(std::span<DecodeRequest> requests);

 private:
  std::unique_ptr<Kernel> kernel_;
  std::unique_ptr<Kernel> narrow_kernel_;  // Has fewer lanes and is faster, or is null.
};

}  // namespace localemix
