#include "protocol/key_ring.h"

#include <tuple>

namespace localemix {

const KeyEntry* KeyRing::FindKey(uint32_t id, UnixTime now) const {
  for (const KeyEntry& key : keys) {
    if (key.id == id && now < key.expires_at) return &key;
  }
  return nullptr;
}

const KeyEntry* KeyRing::FindSigningKey(UnixTime now) const {
  const KeyEntry* latest = nullptr;
  for (const KeyEntry& key : keys) {
    if (now < key.signs_from || now >= key.expires_at) continue;
    if (!latest || std::tie(key.signs_from, key.id) > std::tie(latest->signs_from, latest->id)) {
      latest = &key;
    }
  }
  return latest;
}

}  // namespace localemix
