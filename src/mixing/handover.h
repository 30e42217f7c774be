#pragma once

// The two ends of a lease's move between mixers, in which no frame is repeated or skipped.

#include <optional>

#include "mixing/decode_queue.h"
#include "mixing/omission_notices.h"

namespace localemix {

// Where the listener's successor continues if this mixer emits no further mix.
ResumePoint MakeResumePoint(const MixContext& context, const MixListener& listener, TimePoint now);

// Looks through the released frames that follow the listener's resume point. Reports those due
// before `first_slot` as late, requests the others from `decode_queue`, and returns their earliest.
std::optional<Delivery> CollectBacklog(const MixContext& context, const MixListener& listener,
                                       Slot first_slot, DecodeQueue& decode_queue);

}  // namespace localemix
