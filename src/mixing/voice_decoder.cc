#include "mixing/voice_decoder.h"

#include <algorithm>

namespace localemix {

void VoiceDecoder::RequestFrames(Voice& voice, size_t frame_count) {
  if (frame_count == 0) return;
  if (voice.requested_frame_count == 0) requested_.push_back(&voice);
  voice.requested_frame_count = std::max<size_t>(voice.requested_frame_count, frame_count);
}

// A frame needs its predecessor's result, so each pass takes one frame of each voice.
void VoiceDecoder::DecodeFrames() {
  while (!requested_.empty()) {
    std::erase_if(requested_, [&](Voice* voice) { return !AddNextFrame(*voice); });
    decoder_.Flush();
  }
}

bool VoiceDecoder::AddNextFrame(Voice& voice) {
  for (; voice.requested_frame_count > 0; --voice.requested_frame_count) {
    const size_t index = voice.due_count - voice.requested_frame_count;
    const ScheduledFrame& frame = voice.frames[index];
    const DecodedFrame* predecessor = voice.FindPredecessor(index);
    if (frame.decoded != nullptr && (frame.decoded->HasPredecessor() || predecessor == nullptr))
      continue;
    voices_.SetOwnSamples(voice, index,
                          decoder_.AddFrame(voices_.GetSamplePool(), predecessor, frame->payload));
    return true;
  }
  voices_.UpdateRecord(voice);
  return false;
}

}  // namespace localemix
