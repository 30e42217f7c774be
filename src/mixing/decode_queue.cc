#include "mixing/decode_queue.h"

#include <algorithm>

#include "codec/tagged_codec.h"

namespace localemix {
namespace {

// With Opus, the held frames cover the backlog of most handovers, because decoding a crowd's
// history again is expensive. A tag is cheap to expand again.
constexpr size_t kOpusCapacity = 8;
constexpr size_t kTaggedCapacity = 3;
// With more waiting frames than this, each slot fills its batches by itself.
constexpr size_t kMaxOfferCount = 2 * kSlotsPerFrame * BatchDecoder::kBatchSize;

void ExpandTaggedFrames(std::span<DecodeRequest> requests) {
  for (DecodeRequest& request : requests) {
    const std::optional<FrameTag> tag = ParseTaggedFrame(request.payload);
    if (tag) ExpandTaggedFrame(*tag, request.samples);
    request.is_valid = tag.has_value();
  }
}

}  // namespace

DecodeQueue::DecodeQueue(const MixEngineConfig& config, SpeakerTable& speakers,
                         SharedFrameCache& cache)
    : layout_{config.sample_rate},
      speakers_(speakers),
      cache_(cache),
      offers_(kMaxOfferCount),
      spare_frame_(DecodedFrame::Allocate(layout_)) {
  if (config.codec == Codec::kOpus) opus_.emplace();
}

void DecodeQueue::RequestFrames(Speaker& speaker, size_t frame_count) {
  if (speaker.requested_frame_count == 0) requested_.push_back(&speaker);
  speaker.requested_frame_count = std::max<size_t>(speaker.requested_frame_count, frame_count);
}

void DecodeQueue::DecodeFrames() {
  for (Speaker* speaker : requested_) {
    speaker->decoder.SeekLastFrames(std::exchange(speaker->requested_frame_count, 0),
                                    opus_ ? kOpusCapacity : kTaggedCapacity);
  }
  // The first pass divides the frames among the engines. Each then decodes its last batch, which
  // gives the others the time to finish theirs. No later pass waits for them.
  for (auto policy = ConflictPolicy::kDefer; !requested_.empty();
       policy = ConflictPolicy::kDecodeAgain) {
    std::erase_if(requested_, [&](Speaker* speaker) { return AdvanceSpeaker(*speaker, policy); });
    if (batch_.empty()) continue;
    FillBatch();
    DecodeBatch();
  }
}

bool DecodeQueue::AdvanceSpeaker(Speaker& speaker, ConflictPolicy policy) {
  FrameDecoder& decoder = speaker.decoder;
  const JitterBuffer& buffer = speaker.buffer;
  if (batch_.size() == BatchDecoder::kBatchSize) DecodeBatch();
  for (; !decoder.IsUpToDate(); decoder.CommitNextFrame()) {
    if (!FetchFrame(speaker, buffer.GetFrames()[decoder.GetNextIndex(buffer)], policy))
      return false;
  }
  speakers_.UpdateRecord(speaker);
  if (buffer.GetFrames().size() > buffer.GetReleasedCount()) OfferFrame(speaker);
  return true;
}

bool DecodeQueue::FetchFrame(Speaker& speaker, const BufferedFrame& frame, ConflictPolicy policy) {
  FrameDecoder& decoder = speaker.decoder;
  const DecodedFrame* predecessor = decoder.FindPredecessor(frame);
  if (decoder.FindNextFrame(frame.sequence) == nullptr) {
    if (SharedStream* stream = decoder.OpenStream(cache_, speaker.id, speaker.stream_id)) {
      const SharedStream::FrameKey key{frame.sequence, predecessor != nullptr};
      decoder.SetNextFrame(frame.sequence, stream->FindOrClaimFrame(key, spare_frame_));
    }
  }
  if (const DecodedFrame* next = decoder.FindNextFrame(frame.sequence);
      next != spare_frame_.get()) {
    if (next != nullptr && next->IsPublished()) return true;
    if (policy == ConflictPolicy::kDefer) return false;
    decoder.SetNextFrame(frame.sequence, spare_frame_);
  }
  if (predecessor != nullptr) predecessor->PrefetchState();
  PrefetchBytes(frame.payload.data(), frame.payload_size);
  requests_.push_back(
      spare_frame_->MakeRequest(predecessor, {frame.payload.data(), frame.payload_size}));
  batch_.push_back({std::exchange(spare_frame_, DecodedFrame::Allocate(layout_)), predecessor});
  return false;
}

// A further lane costs far less than a further batch.
void DecodeQueue::FillBatch() {
  while (!offers_.empty() && batch_.size() < BatchDecoder::kBatchSize) {
    for (Speaker* speaker : TakeOffers(BatchDecoder::kBatchSize - batch_.size())) {
      const JitterBuffer& buffer = speaker->buffer;
      if (!speaker->decoder.IsUpToDate() || buffer.GetFrames().size() == buffer.GetReleasedCount())
        continue;
      // No frame that arrives later can precede a direct successor.
      const BufferedFrame& frame = buffer.GetFrames()[buffer.GetReleasedCount()];
      if (speaker->decoder.FindPredecessor(frame) != nullptr)
        FetchFrame(*speaker, frame, ConflictPolicy::kDefer);
    }
  }
}

DecodeQueue::SpeakerList DecodeQueue::TakeOffers(size_t max_count) {
  SpeakerList speakers;
  for (; !offers_.empty() && speakers.size() < max_count; offers_.pop_front()) {
    if (Speaker* speaker = speakers_.FindSpeaker(offers_.front().first, offers_.front().second)) {
      PrefetchObject(speaker->decoder);
      PrefetchObject(speaker->buffer.GetFrames());
      speakers.push_back(speaker);
    }
  }
  for (const Speaker* speaker : speakers) speaker->PrefetchNextFrame();
  return speakers;
}

void DecodeQueue::DecodeBatch() {
  if (opus_) {
    opus_->DecodeFrames(requests_);
  } else {
    ExpandTaggedFrames(requests_);
  }
  for (size_t index = 0; index < batch_.size(); ++index) {
    const auto& [frame, predecessor] = batch_[index];
    ++(frame->Publish(predecessor, requests_[index].is_valid) ? decoded_count_ : invalid_count_);
  }
  batch_.clear();
  requests_.clear();
}

void DecodeQueue::AddCounters(MixEngineCounters& counters) const {
  counters.decoded_frames += decoded_count_;
  counters.invalid_frames += invalid_count_;
}

}  // namespace localemix
