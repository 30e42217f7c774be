#pragma once

#include <vector>

#include "protocol/control_channel.h"
#include "protocol/crowd_update.h"

namespace localemix {

// Holds the CrowdUpdates of one mix until that mix has left. The control channel is reliable, so it
// would name their speakers even if the mix missed its deadline.
class CrowdUpdateGate {
 public:
  // Holds `update`, unless it names no speaker and follows no held one.
  void AddUpdate(const CrowdUpdate& update, ControlChannel& channel);
  // Queues the held updates in `channel`, without their changes if `is_mix_withheld`.
  void ReleaseUpdates(bool is_mix_withheld, ControlChannel& channel);

 private:
  Bytes updates_;              // Serialized.
  std::vector<size_t> sizes_;  // Of each MixerMessage in `updates_`.
};

}  // namespace localemix
