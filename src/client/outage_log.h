#pragma once

#include <deque>

#include "client/mixer_link.h"

namespace localemix {

// Records where the player is while no mixer serves it, and reports that to the next lease holder.
// It ignores whether the player speaks, because listeners just out of range get the notices too.
class OutageLog {
 public:
  // Call at each poll while the client is reconnecting, and at the emission that ends that state.
  void AddPosition(TimePoint now, Vector3 position, const Bytes& signed_state);
  // Call for each emission of the lease holder, which is on `link`.
  void SendReports(TimePoint now, MixerLink& link, uint32_t fencing_token);

 private:
  std::deque<OutageReport> reports_;  // Oldest first.
  std::deque<TimePoint> send_times_;  // Of the first of `reports_`, under `fencing_token_`.
  uint32_t fencing_token_ = 0;
  bool is_recording_ = false;
};

}  // namespace localemix
