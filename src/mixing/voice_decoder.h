#pragma once

#include <vector>

#include "mixing/voice_table.h"
#include "speakers/frame_decoder.h"

namespace localemix {

// Decodes, for one core alone, the frames that its listeners need although no Audience has asked
// for them: after a join or a teleport, in a backlog, and while most voices are refused.
class VoiceDecoder {
 public:
  VoiceDecoder(VoiceTable& voices, FrameDecoder& decoder) : voices_(voices), decoder_(decoder) {}

  // Requests the voice's last `frame_count` due frames. Call DecodeFrames before another is due.
  void RequestFrames(Voice& voice, size_t frame_count);
  void DecodeFrames();

 private:
  // Passes the first requested frame that lacks its samples to the decoder. False if none does.
  bool AddNextFrame(Voice& voice);

  VoiceTable& voices_;
  FrameDecoder& decoder_;
  std::vector<Voice*> requested_;
};

}  // namespace localemix
