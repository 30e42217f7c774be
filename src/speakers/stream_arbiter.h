#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include "base/ids.h"
#include "base/time.h"

namespace localemix {

struct Speaker;

// Admits one stream of each player at a time. A new login speaks as soon as it has attached, when
// frames of an older one may still be in flight, and a mix must not interleave the two.
class StreamArbiter {
 public:
  // Sets `speaker.is_admitted`, unless another stream of the player has just spoken.
  void RequestAdmission(Speaker& speaker, TimePoint capture_time);
  Speaker* FindAdmittedSpeaker(PlayerId player_id) const;
  // Call before the speakers that satisfy `is_expired` are destroyed.
  void RemoveSpeakers(absl::FunctionRef<bool(const Speaker&)> is_expired);

 private:
  absl::flat_hash_map<PlayerId, Speaker*> admitted_speakers_;
};

}  // namespace localemix
