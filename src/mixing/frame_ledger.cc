#include "mixing/frame_ledger.h"

#include <algorithm>

namespace localemix {

void FrameLedger::AddFrame(const VoiceFrame& frame) { ExtendSpurt(frame); }

int FrameLedger::AddRecord(const VoiceFrame& record) {
  const int lost_count = ExtendSpurt(record);
  if (lost_count == 0) return 0;
  if (losses_.size() == Ranges::static_capacity) losses_.erase(losses_.begin());
  losses_.push_back({record.sequence - lost_count + 1, record.sequence});
  return lost_count;
}

bool FrameLedger::IsKnown(uint32_t sequence) const {
  return std::any_of(spurts_.begin(), spurts_.end(),
                     [&](const Range& spurt) { return spurt.Contains(sequence); });
}

bool FrameLedger::IsLost(uint32_t sequence) const {
  return std::any_of(losses_.begin(), losses_.end(),
                     [&](const Range& loss) { return loss.Contains(sequence); });
}

bool FrameLedger::EndsEarlierSpurt(uint32_t sequence) const {
  return !spurts_.empty() &&
         std::any_of(spurts_.begin(), spurts_.end() - 1,
                     [&](const Range& spurt) { return spurt.last == sequence; });
}

int FrameLedger::ExtendSpurt(const VoiceFrame& frame) {
  if (spurts_.size() == Ranges::static_capacity) {
    spurts_[1].first = spurts_[0].first;
    spurts_.erase(spurts_.begin());
  }
  const auto previous = std::find_if(spurts_.rbegin(), spurts_.rend(), [&](const Range& spurt) {
    return SubtractSequences(frame.sequence, spurt.first) >= 0;
  });
  if (previous != spurts_.rend()) {
    const int32_t distance = SubtractSequences(frame.sequence, previous->last);
    if (distance <= 0) return 0;
    if (distance <= frame.spurt_index) {
      previous->last = frame.sequence;
      return distance;
    }
  }
  spurts_.insert(previous.base(), {frame.sequence - frame.spurt_index, frame.sequence});
  return frame.spurt_index + 1;
}

}  // namespace localemix
