#pragma once

#include "checker/run_setup.h"
#include "codec/tagged_codec.h"

namespace localemix {

// The payload that a bot sends as one frame.
class BotVoiceFrame {
 public:
  BotVoiceFrame(const RunSetup& setup, PlayerId speaker_id, uint32_t sequence)
      : tagged_frame_(MakeTaggedFrame(speaker_id, sequence)) {
    if (setup.codec == Codec::kOpus) opus_frame_ = setup.speech->GetFrame(speaker_id, sequence);
  }

  ByteView GetPayload() const { return opus_frame_.empty() ? tagged_frame_ : opus_frame_; }

 private:
  TaggedFrame tagged_frame_;
  ByteView opus_frame_;
};

}  // namespace localemix
