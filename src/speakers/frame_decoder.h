#pragma once

#include <optional>
#include <vector>

#include "speakers/decoded_frame.h"

namespace localemix {

// What became of the frames that one thread has processed.
struct FrameCounters {
  uint64_t decoded_frames = 0;
  uint64_t late_frames = 0;
  uint64_t duplicate_frames = 0;
  uint64_t invalid_frames = 0;
};

// Collects payloads, and decodes them in batches that fill the SIMD lanes. Not thread-safe.
class FrameDecoder {
 public:
  FrameDecoder(Codec codec, SampleLayout layout, FrameCounters& counters);

  // The result is from `pool`, and is finished after the next Flush at the latest. Until then it,
  // `payload` and `predecessor`, which is null or finished, must stay valid.
  DecodedReference AddFrame(DecodedFrame::Pool& pool, const DecodedFrame* predecessor,
                            ByteView payload);
  // The frames that would complete the last batch. A further lane costs far less than a batch.
  size_t CountFreeLanes() const { return -batch_.size() % BatchDecoder::kBatchSize; }
  void Flush();

 private:
  struct BatchEntry {
    DecodedFrame* frame = nullptr;
    const DecodedFrame* predecessor = nullptr;
  };

  SampleLayout layout_;
  FrameCounters& counters_;
  std::optional<BatchDecoder> opus_;  // Empty with the tagged codec.
  std::vector<BatchEntry> batch_;
  std::vector<DecodeRequest> requests_;  // One for each of `batch_`.
};

}  // namespace localemix
