#pragma once

#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/random.h"

namespace localemix {

// What bots say in a run with Opus. Each repeats one clip, from its own offset.
struct SpeechClips {
  std::vector<std::vector<Bytes>> clips;  // Each is a sequence of encoded 20 ms frames.

  ByteView GetFrame(PlayerId speaker_id, uint32_t sequence) const {
    const std::vector<Bytes>& clip = clips[ToInteger(speaker_id) % clips.size()];
    const auto position = static_cast<uint32_t>(HashInteger(ToInteger(speaker_id)) + sequence);
    return clip[position % clip.size()];
  }
};

}  // namespace localemix
