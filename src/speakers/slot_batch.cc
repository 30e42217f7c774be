#include "speakers/slot_batch.h"

#include <algorithm>
#include <cmath>

#include "codec/segment.h"

namespace localemix {
namespace {

constexpr int kPathDigitBits = 6;

}  // namespace

uint32_t EncodePath(std::span<const SiteId> path) {
  uint32_t digits = 0;
  for (size_t index = 0; index < path.size(); ++index) {
    digits |= (ToInteger(path[index]) + 1U) << (index * kPathDigitBits);
  }
  return digits;
}

SiteId GetIngressSite(uint32_t path) {
  return static_cast<SiteId>(std::max(path % (1U << kPathDigitBits), 1U) - 1);
}

float FrameContent::GetBlockGain(PlayerId listener_id, int part_index) const {
  const auto get_gain = [&](const BlockList* list) {
    return list != nullptr && list->ContainsPlayer(listener_id) ? 0.0F : 1.0F;
  };
  if (block_fade_count == 0) return get_gain(blocked);
  const int remaining_parts =
      block_fade_count * kPartsPerFrame - std::min(part_index, kPartsPerFrame);
  return std::lerp(get_gain(blocked), get_gain(previous_blocked),
                   static_cast<float>(remaining_parts) / (kBlockFadeFrames * kPartsPerFrame));
}

bool ConfirmedRoutes::IsConfirmed(uint32_t path, TimePoint now) const {
  return std::ranges::any_of(routes, [&](const Route& route) {
    return route.ingress_site == GetIngressSite(path) && now <= route.expiry_time;
  });
}

}  // namespace localemix
