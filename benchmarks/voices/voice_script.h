#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <vector>

#include "speakers/slot.h"
#include "workload/speech_clips.h"

namespace localemix {

// The voices that one mixer receives from its peers. The players are spread over square towns.
struct VoiceWorkload {
  size_t speaker_count = 430;  // At any time.
  size_t talk_share_percent = 20;
  size_t listener_count = 670;
  size_t town_count = 30;
  float town_size = 160;          // Metres.
  size_t duplicate_percent = 30;  // Of the speakers, whose frames also arrive on a second route.
  size_t distant_percent = 30;    // Of the speakers, whose poses need confirmations.
  Codec codec = Codec::kOpus;
};

// The frames and poses of a VoiceWorkload. The listeners have the lowest IDs, and are silent.
class VoiceScript {
 public:
  static constexpr size_t kSiteCount = 12;  // The speakers are in all but the first.

  // A marker is no first copy.
  using FrameSink = absl::FunctionRef<void(const VoiceFrame&, bool is_first_copy)>;

  VoiceScript(const SpeechClips& speech, const VoiceWorkload& workload);

  size_t GetTown(PlayerId id) const { return ToInteger(id) % workload_.town_count; }
  VerifiedPose GetPose(PlayerId id, TimePoint time) const;
  // Passes the frames and confirmations that reach their first mixers in `slot` to `sink`.
  void PlaySlot(Slot slot, FrameSink sink) const;

 private:
  void PlayFrame(PlayerId id, Slot slot, FrameSink sink) const;

  const SpeechClips& speech_;
  VoiceWorkload workload_;
  std::array<std::vector<PlayerId>, kSlotsPerFrame> speakers_by_phase_;
};

}  // namespace localemix
