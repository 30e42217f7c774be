#include "protocol/attachment_packets.h"

#include <bit>

#include "base/random.h"

namespace localemix {

uint64_t DigestManifestEntry(const ManifestEntry& entry) {
  const auto pack = [](uint64_t high, uint32_t low) { return high << 32 | low; };
  uint64_t digest = HashInteger(ToInteger(entry.speaker_id));
  digest = HashInteger(digest ^ pack(entry.sequence, entry.path));
  digest += pack(entry.part_index, entry.blend);
  return HashInteger(digest ^ pack(std::bit_cast<uint32_t>(entry.gain_left),
                                   std::bit_cast<uint32_t>(entry.gain_right)));
}

}  // namespace localemix
