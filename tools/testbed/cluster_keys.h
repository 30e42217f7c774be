#pragma once

#include "protocol/key_ring.h"

namespace localemix {

// The keys of a cluster under test. All of them derive from one secret, so load hosts that share
// that secret exchange none.
struct ClusterKeys {
  KeyRing token_keys;
  KeyRing peer_keys;
};

ClusterKeys DeriveClusterKeys(const Key& secret);

// Adds to each ring a key that signs from 1 s after `now`. The others expire `overlap` after that.
void RotateClusterKeys(UnixTime now, Duration overlap, ClusterKeys& keys);

}  // namespace localemix
