#pragma once

// The two ends of a lease's move between mixers, in which no frame is repeated or skipped.

#include <utility>
#include <vector>

#include "mixing/omissions.h"

namespace localemix {

// Where the listener's successor continues if this mixer emits no further mix.
ResumePoint MakeResumePoint(const MixContext& context, const MixListener& listener, TimePoint now);

// The released frames that a listener has yet to hear. Valid until the next batch is added.
struct Backlog {
  const Voice* first_voice = nullptr;
  const ScheduledFrame* first_frame = nullptr;
  std::vector<std::pair<Voice*, size_t>> pending_frames;  // For VoiceDecoder::RequestFrames.

  bool IsEmpty() const { return first_frame == nullptr; }
};

// Looks through the released frames that follow the listener's resume point or pause. Reports those
// due before `first_slot` as omissions, and returns the others.
Backlog CollectBacklog(const MixContext& context, const MixListener& listener, Slot first_slot);

// If `delivery` continues a spurt from the listener's predecessor: the slots until the next frames
// of all other continued spurts are due. A first mix of `length` slots that waits so long starts
// them together, as the predecessor did, so that no pair's delay changes. Otherwise 0.
int FindResumedWait(const MixContext& context, const Delivery& delivery, int length);

}  // namespace localemix
