#include "speakers/frame_decoder.h"

#include "codec/tagged_codec.h"

namespace localemix {
namespace {

void ExpandTaggedFrames(std::span<DecodeRequest> requests) {
  for (DecodeRequest& request : requests) {
    const std::optional<FrameTag> tag = ParseTaggedFrame(request.payload);
    if (tag) ExpandTaggedFrame(*tag, request.samples);
    request.is_valid = tag.has_value();
  }
}

}  // namespace

FrameDecoder::FrameDecoder(Codec codec, SampleLayout layout, FrameCounters& counters)
    : layout_(layout), counters_(counters) {
  if (codec == Codec::kOpus) opus_.emplace();
}

DecodedReference FrameDecoder::AddFrame(DecodedFrame::Pool& pool, const DecodedFrame* predecessor,
                                        ByteView payload) {
  if (batch_.size() == BatchDecoder::kBatchSize) Flush();
  if (const DecodedFrame* next = pool.PeekObject(2)) __builtin_prefetch(next);
  boost::intrusive_ptr<DecodedFrame> frame = DecodedFrame::Allocate(pool, layout_);
  if (predecessor != nullptr) predecessor->PrefetchState();
  PrefetchBytes(payload.data(), payload.size());
  batch_.push_back({frame.get(), predecessor});
  requests_.push_back(frame->MakeRequest(predecessor, payload));
  return frame;
}

void FrameDecoder::Flush() {
  if (batch_.empty()) return;
  if (opus_) {
    opus_->DecodeFrames(requests_);
  } else {
    ExpandTaggedFrames(requests_);
  }
  for (size_t index = 0; index < batch_.size(); ++index) {
    const auto& [frame, predecessor] = batch_[index];
    const bool is_valid = frame->Finish(predecessor, requests_[index].is_valid);
    ++(is_valid ? counters_.decoded_frames : counters_.invalid_frames);
  }
  batch_.clear();
  requests_.clear();
}

}  // namespace localemix
