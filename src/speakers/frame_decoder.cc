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

SharedFrame FrameDecoder::AddFrame(const DecodedFrame* predecessor, ByteView payload) {
  if (batch_.size() == BatchDecoder::kBatchSize) Flush();
  if (predecessor != nullptr) predecessor->PrefetchState();
  PrefetchBytes(payload.data(), payload.size());
  batch_.push_back({DecodedFrame::Allocate(layout_), predecessor});
  requests_.push_back(batch_.back().frame->MakeRequest(predecessor, payload));
  return batch_.back().frame;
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
