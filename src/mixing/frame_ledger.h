#pragma once

#include <boost/container/static_vector.hpp>
#include <cstdint>

#include "protocol/media.h"

namespace localemix {

// The frames of one speaker that this mixer has accounted for, by buffering them or by reporting
// them as missing. A spurt record is compared with it.
class FrameLedger {
 public:
  // `frame` is buffered, so its release reports the missing frames of its spurt before it.
  void AddFrame(const VoiceFrame& frame);
  // Returns how many consecutive frames, ending with that of `record`, were not accounted for.
  // They count as lost from now on.
  int AddRecord(const VoiceFrame& record);

  bool IsKnown(uint32_t sequence) const;
  bool IsLost(uint32_t sequence) const;
  // True if `sequence` is the last known frame of a spurt that another one follows.
  bool EndsEarlierSpurt(uint32_t sequence) const;

 private:
  struct Range {
    uint32_t first = 0;  // Both sequences are included.
    uint32_t last = 0;

    bool Contains(uint32_t sequence) const { return sequence - first <= last - first; }
  };
  using Ranges = boost::container::static_vector<Range, 8>;

  // Returns the number of frames by which `frame` extends its spurt.
  int ExtendSpurt(const VoiceFrame& frame);

  Ranges spurts_;  // In sequence order. The first has absorbed the older ones.
  Ranges losses_;  // The latest ones.
};

}  // namespace localemix
