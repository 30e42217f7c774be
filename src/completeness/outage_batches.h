#pragma once

#include <vector>

#include "base/serialization.h"
#include "completeness/outage_index.h"

namespace localemix {

// Far below kMaxReliableMessageSize. An outage with a full block list takes about 18 kB.
inline constexpr size_t kMaxOutageBatchSize = size_t{1} << 20;

// Returns at least one batch, each for one message.
inline std::vector<std::vector<Outage>> SplitOutages(std::vector<Outage> outages) {
  std::vector<std::vector<Outage>> batches(1);
  size_t batch_size = 0;
  for (Outage& outage : outages) {
    const size_t size = GetSerializedSize(outage);
    if (batch_size + size > kMaxOutageBatchSize && batch_size > 0) {
      batches.emplace_back();
      batch_size = 0;
    }
    batch_size += size;
    batches.back().push_back(std::move(outage));
  }
  return batches;
}

}  // namespace localemix
