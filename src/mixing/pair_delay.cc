#include "mixing/pair_delay.h"

#include "jitter/jitter_config.h"

namespace localemix {
namespace {

// Rounds down, to a wait within one frame in either direction.
int ToWait(Duration duration) {
  return static_cast<int>(
      std::clamp<Slot>(duration / kSlotDuration, 1 - kSlotsPerFrame, kSlotsPerFrame - 1));
}

}  // namespace

bool PairDelay::IsFeasible() const { return best_route <= kJitterConfig.max_feasible_route; }

int PairDelay::GetMaxWait() const {
  if (!IsMarginalDelay(mouth_to_ear, IsFeasible() ? stall_depth : 0us)) return kSlotsPerFrame - 1;
  const SpareDelay spare = GetSpareDelay();
  // Only a feasible pair is worth mixes of 5 ms.
  if (spare.limit == SpareDelay::kUnlimited) return kSlotsPerFrame / 2 - 1;
  // Otherwise the client would splice out its margin, which other voices make audible.
  const Duration client_margin = kJitterConfig.distant_margin - kJitterConfig.min_margin;
  const int max_wait =
      std::max(ToWait(std::min(spare.allowance, spare.limit - client_margin) - margin), 1);
  // Stalls are worth mixes of 10 ms.
  return std::min(max_wait,
                  std::max(ToWait(spare.limit - stall_depth - margin), kSlotsPerFrame / 2 - 1));
}

bool PairDelay::IsLateAfter(int wait) const {
  return wait > 1 && wait * kSlotDuration + margin > GetSpareDelay().limit;
}

int PairDelay::GetPreferredFirstWait() const {
  // The due slot can then move one slot earlier within the same mix.
  constexpr Duration kMaxShare = kFrameDuration - 2 * kSlotDuration;
  const Duration allowance = GetSpareDelay().ReserveStall(stall_depth).allowance;
  return ToWait(std::min({allowance, (allowance + kSlotDuration) / 2, kMaxShare})) -
         static_cast<int>(margin / kSlotDuration);
}

int PairDelay::GetMaxFirstWait() const {
  return ToWait(GetSpareDelay().ReserveStall(stall_depth).allowance - margin -
                kJitterConfig.marginal_allowance / 2);
}

}  // namespace localemix
