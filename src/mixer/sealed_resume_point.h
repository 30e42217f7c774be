#pragma once

// A resume point passes through the client, which must not read it: its cursors name speakers who
// are out of range or blocked.

#include <optional>

#include "protocol/control_messages.h"

namespace localemix {

Bytes SealResumePoint(const KeyEntry& peer_key, const ResumePoint& resume_point);
std::optional<ResumePoint> OpenResumePoint(const KeyRing& peer_keys, ByteView sealed);

}  // namespace localemix
