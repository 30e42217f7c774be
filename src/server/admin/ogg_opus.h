#pragma once

#include <span>
#include <string>

#include "base/bytes.h"

namespace localemix {

// Whether `packet` is a well-formed Opus packet of kFrameDuration.
bool IsOpusFrame(ByteView packet);

// Returns a mono file of RFC 7845. Each of `packets` satisfies IsOpusFrame, or is empty for
// silence. There is at least one.
std::string WriteOggOpus(std::span<const ByteView> packets);

}  // namespace localemix
