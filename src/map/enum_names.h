#pragma once

#include <absl/strings/match.h>
#include <fmt/format.h>

#include <algorithm>
#include <span>
#include <string_view>

#include "base/result.h"
#include "base/text.h"

namespace localemix {

// Ignores case. `names` is indexed by the enumerator's value. `field` only appears in the error.
template <typename Enum>
Result<Enum> ParseEnumName(std::string_view field, std::span<const std::string_view> names,
                           std::string_view name) {
  const auto match = std::find_if(names.begin(), names.end(), [&](std::string_view candidate) {
    return absl::EqualsIgnoreCase(std::string(candidate), std::string(name));
  });
  if (match == names.end()) {
    return MakeError(
        fmt::format("{} {} is not one of {}", field, QuoteText(name), fmt::join(names, ", ")));
  }
  return static_cast<Enum>(match - names.begin());
}

}  // namespace localemix
