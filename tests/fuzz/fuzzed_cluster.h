#pragma once

#include "map/locale_map.h"

namespace localemix {

enum class FuzzedLink { kUplink, kDownlink, kPeerToMixer, kPeerToController };

// Runs real clients, mixers and a controller in virtual time through joins, speech, a teleport, a
// drain and a failover. Their cipher accepts anything, and `script` (see DatagramMutator) edits the
// packets of `link`, as a sender with valid keys could. Returns the last map of a mixer.
LocaleMap RunFuzzedCluster(FuzzedLink link, ByteView script);

}  // namespace localemix
