#include "sdk/target_history.h"

namespace localemix {

std::optional<SpeechTargets> IntersectTargets(const std::optional<SpeechTargets>& first,
                                              const std::optional<SpeechTargets>& second) {
  if (!first || !second) return first ? first : second;
  SpeechTargets common{first->is_proximity && second->is_proximity};
  for (const ChannelId channel_id : first->channel_ids) {
    if (std::ranges::count(second->channel_ids, channel_id) > 0)
      common.channel_ids.push_back(channel_id);
  }
  return common;
}

void TargetHistory::SetMode(TimePoint now, TransmitMode mode) {
  const std::lock_guard lock(mutex_);
  mode_ = mode;
  history_.SetValue(now, GetActiveTargets());
}

void TargetHistory::SetTargets(TimePoint now, const SpeechTargets& targets) {
  const std::lock_guard lock(mutex_);
  targets_ = targets;
  history_.SetValue(now, GetActiveTargets());
}

}  // namespace localemix
