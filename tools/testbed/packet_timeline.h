#pragma once

#include <vector>

#include "base/bytes.h"
#include "base/time.h"

namespace localemix {

// Counts packets by their send time, in bins of kBinLength.
class PacketTimeline {
 public:
  static constexpr Duration kBinLength = 10ms;

  void AddPackets(Duration time, uint32_t count = 1);
  // Adds `time_offset` to the times of `other`.
  void MergeFrom(const PacketTimeline& other, Duration time_offset = {});
  // Of the bins that start from `start` until before `end`.
  uint64_t CountPackets(Duration start, Duration end) const;

  LOCALEMIX_FIELDS(first_bin_, counts_)

 private:
  int64_t first_bin_ = 0;
  std::vector<uint32_t> counts_;
};

}  // namespace localemix
