#pragma once

#include "map/locale_map.h"

namespace localemix {

enum class FuzzedLink { kUplink, kDownlink, kPeerToMixer, kPeerToController };

// Runs real clients, mixers and a controller in virtual time through joins, speech, a teleport, a
// drain and a failover. Their cipher accepts anything, and `script` (see fuzz_script.h) edits the
// packets of `link`, as a sender with valid keys could. It also adds faults, logins and movement.
// Returns the last map of a mixer.
LocaleMap RunFuzzedCluster(FuzzedLink link, ByteView script);

}  // namespace localemix
