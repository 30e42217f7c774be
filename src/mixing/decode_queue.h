#pragma once

#include <boost/circular_buffer.hpp>
#include <optional>
#include <vector>

#include "mixing/mix_engine.h"
#include "mixing/speaker_table.h"

namespace localemix {

// Collects the frames that listeners need, and decodes in batches those that no other engine has.
class DecodeQueue {
 public:
  DecodeQueue(const MixEngineConfig& config, SpeakerTable& speakers, SharedFrameCache& cache);

  // Call after a frame is inserted. A batch with a free lane may decode it before it is due.
  void OfferFrame(const Speaker& speaker) {
    if (speaker.decoder.IsUpToDate()) offers_.push_back({speaker.id, speaker.stream_id});
  }
  // Requests the speaker's last `frame_count` released frames, at least 1. Call DecodeFrames before
  // another is released.
  void RequestFrames(Speaker& speaker, size_t frame_count);
  void DecodeFrames();

  void AddCounters(MixEngineCounters& counters) const;

 private:
  // What to do about a frame that another engine is decoding.
  enum class ConflictPolicy : uint8_t { kDefer, kDecodeAgain };

  using SpeakerList = BoundedVector<Speaker*, BatchDecoder::kBatchSize>;

  struct BatchEntry {
    std::shared_ptr<DecodedFrame> frame;
    const DecodedFrame* predecessor = nullptr;
  };

  // Commits the frames that are available. Returns true if the speaker is then up to date.
  bool AdvanceSpeaker(Speaker& speaker, ConflictPolicy policy);
  // Takes the speaker's next frame from the cache, or adds it to the batch. Returns true if it is
  // published.
  bool FetchFrame(Speaker& speaker, const BufferedFrame& frame, ConflictPolicy policy);
  void FillBatch();
  // Also prefetches the next frames of those speakers, so that their cache misses overlap.
  SpeakerList TakeOffers(size_t max_count);
  void DecodeBatch();

  SampleLayout layout_;
  SpeakerTable& speakers_;
  SharedFrameCache& cache_;
  std::optional<BatchDecoder> opus_;  // Empty with the tagged codec.
  std::vector<Speaker*> requested_;
  // Keys, because a speaker may expire first.
  boost::circular_buffer<std::pair<PlayerId, StreamId>> offers_;
  std::vector<BatchEntry> batch_;
  std::vector<DecodeRequest> requests_;        // One for each of `batch_`.
  std::shared_ptr<DecodedFrame> spare_frame_;  // For the next claim.
  uint64_t decoded_count_ = 0;
  uint64_t invalid_count_ = 0;
};

}  // namespace localemix
