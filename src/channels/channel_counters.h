#pragma once

#include <cstdint>

namespace localemix {

struct ChannelCounters {
  uint64_t sent_frames = 0;  // To other mixers.
  uint64_t sent_records = 0;
  uint64_t malformed_messages = 0;
};

}  // namespace localemix
