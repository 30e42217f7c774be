#pragma once

#include <cstdint>
#include <string_view>

#include "base/result.h"

namespace localemix {

enum class Policy : uint8_t {
  kDeadline,
  kMinSum,
  kNearest,
  kNearestRouted,
  kCentral,
  kMaxValue = kCentral,
};

// Whether `policy` uses relays and second uplinks.
constexpr bool UsesRouting(Policy policy) {
  return policy == Policy::kDeadline || policy == Policy::kNearestRouted;
}

// The names are "deadline", "min-sum", "nearest", "nearest-routed" and "central".
std::string_view FormatPolicy(Policy policy);
Result<Policy> ParsePolicy(std::string_view name);

}  // namespace localemix
