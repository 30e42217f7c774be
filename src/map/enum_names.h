#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <span>
#include <string_view>

#include "base/result.h"

namespace localemix {

// `names` is indexed by the enumerator's value. `field` only appears in the error.
template <typename Enum>
Result<Enum> ParseEnumName(std::string_view field, std::span<const std::string_view> names,
                           std::string_view name) {
  const auto match = std::find(names.begin(), names.end(), name);
  if (match == names.end()) {
    return MakeError(fmt::format("{} {:?} is not one of {}", field, name, fmt::join(names, ", ")));
  }
  return static_cast<Enum>(match - names.begin());
}

}  // namespace localemix
