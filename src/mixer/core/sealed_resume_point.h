#pragma once

// A resume point passes through the client, which must not read it: its cursors name speakers who
// are out of range or blocked.

#include <optional>

#include "protocol/control_messages.h"

namespace localemix {

inline constexpr size_t kSealedResumePointSize = 512;

// The result has kSealedResumePointSize bytes, or more if `resume_point` needs more.
Bytes SealResumePoint(const KeyEntry& peer_key, const ResumePoint& resume_point);
// The copy for the client always has kSealedResumePointSize bytes, so that its length does not
// reveal the number of cursors. If that truncates `sealed`, the copy cannot be opened.
Bytes MakeClientCopy(Bytes sealed);
std::optional<ResumePoint> OpenResumePoint(const KeyRing& peer_keys, ByteView sealed);

}  // namespace localemix
