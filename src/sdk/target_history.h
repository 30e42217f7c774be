#pragma once

#include <optional>

#include "protocol/channel_messages.h"
#include "sdk/setting_history.h"
#include "sdk/transmit_gate.h"

namespace localemix {

struct SpeechTargets {
  bool is_proximity = true;
  ChannelIds channel_ids;
  bool operator==(const SpeechTargets&) const = default;
};

// Nullopt stands for a time without transmission, which restricts nothing.
std::optional<SpeechTargets> IntersectTargets(const std::optional<SpeechTargets>& first,
                                              const std::optional<SpeechTargets>& second);

// Whom the game has addressed at each capture time at which it was transmitting. So a key that sets
// both the targets and the mode loses neither its first nor its last frame. Thread-safe.
class TargetHistory {
 public:
  explicit TargetHistory(TransmitMode mode) : mode_(mode), history_(GetActiveTargets()) {}

  void SetMode(TimePoint now, TransmitMode mode);
  void SetTargets(TimePoint now, const SpeechTargets& targets);
  // Those of all audio that was transmitted from `start` to `end`. Nullopt if there was none.
  std::optional<SpeechTargets> FindTargets(TimePoint start, TimePoint end) const {
    return history_.FindNarrowestValue(start, end);
  }

 private:
  std::optional<SpeechTargets> GetActiveTargets() const {
    return mode_ != TransmitMode::kOff ? std::optional(targets_) : std::nullopt;
  }

  std::mutex mutex_;  // Guards the next two.
  TransmitMode mode_;
  SpeechTargets targets_;
  SettingHistory<std::optional<SpeechTargets>, IntersectTargets> history_;
};

}  // namespace localemix
