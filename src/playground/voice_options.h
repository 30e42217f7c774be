#pragma once

#include <nlohmann/json_fwd.hpp>
#include <set>

#include "playground/avatar.h"

namespace localemix {

// Applies a visitor's range, ear offset, role and filters. visitor_bridge.h lists the fields.
class VoiceOptions {
 public:
  Result<> ApplyInput(const AvatarRegistry& registry, const Avatar& visitor,
                      const nlohmann::json& input);

 private:
  Result<> ApplyFilters(const Avatar& visitor, std::set<uint64_t> muffled_ids);

  AvatarRole role_;
  std::set<uint64_t> muffled_ids_;
};

}  // namespace localemix
