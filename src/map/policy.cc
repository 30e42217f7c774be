#include "map/policy.h"

#include "base/ids.h"
#include "map/enum_names.h"

namespace localemix {
namespace {

constexpr std::string_view kPolicyNames[] = {"deadline", "min-sum", "nearest", "nearest-routed",
                                             "central"};

}  // namespace

std::string_view FormatPolicy(Policy policy) { return kPolicyNames[ToInteger(policy)]; }

Result<Policy> ParsePolicy(std::string_view name) {
  return ParseEnumName<Policy>("policy", kPolicyNames, name);
}

}  // namespace localemix
