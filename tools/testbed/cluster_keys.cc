#include "testbed/cluster_keys.h"

#include <algorithm>

#include "base/text.h"
#include "server/config/key_rotation.h"

namespace localemix {

ClusterKeys DeriveClusterKeys(const Key& secret) {
  const auto derive_ring = [&](std::string_view purpose) {
    return KeyRing{{KeyEntry{.id = 1, .secret = DeriveKey(secret, ToByteView(purpose))}}};
  };
  return {derive_ring("token"), derive_ring("peer")};
}

void RotateClusterKeys(UnixTime now, Duration overlap, ClusterKeys& keys) {
  for (KeyRing* ring : {&keys.token_keys, &keys.peer_keys}) {
    RotateKeyRing(*ring, DeriveKey(ring->keys.back().secret, ToByteView("next")), now,
                  {.activation_delay = 1s, .overlap = overlap});
  }
}

}  // namespace localemix
