#include "mixer/control/admission_limiter.h"

#include <algorithm>

namespace localemix {
namespace {

// Capacity becomes free slowly, and many times as many clients may wait as are served.
constexpr Duration kFullRetryDelay = 2s;
// While saturated, a mixer admits one attachment for each unit of capacity in this time. A player
// has about three, so a cluster can still fill within 10 s.
constexpr Duration kSaturatedFillTime = 3s;
constexpr Duration kMaxBurstDuration = 200ms;

}  // namespace

std::optional<Duration> AdmissionLimiter::CheckLoad(const Hello& hello, size_t attachment_count) {
  const OverloadLevel level = view_.state.overload_level;
  const std::optional<AttachRequest>& request = hello.attach;
  if (request && request->is_joining && ledger_.CountFreeForJoins() == 0) return kFullRetryDelay;
  if (IsRefusedForBacklog(hello, level)) return kLoadRetryDelay;
  if (!request) return std::nullopt;

  // In a full cluster, all standbys gather on the mixers that still have room for joins. And a
  // player who is failing over has nowhere else to go.
  const size_t base_count = kMaxAttachmentsPerCapacity * view_.self.capacity;
  const size_t join_count = request->is_joining ? base_count / 2 : 0;
  const size_t max_count = base_count + (request->is_failing_over ? base_count : join_count);
  if (attachment_count >= max_count) return kLoadRetryDelay;
  if (level >= OverloadLevel::kSaturated && !request->is_failing_over && !hello.is_stranded &&
      !AcquireAttachmentToken())
    return kLoadRetryDelay;
  return std::nullopt;
}

bool AdmissionLimiter::AcquireAttachmentToken() {
  if (refill_time_ >= clock_.now + kMaxBurstDuration) return false;
  refill_time_ =
      std::max(refill_time_, clock_.now) + kSaturatedFillTime / std::max(ledger_.GetCapacity(), 1U);
  return true;
}

}  // namespace localemix
