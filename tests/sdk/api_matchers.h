#pragma once

#include <gmock/gmock.h>

#include "localemix/common.h"

namespace localemix {

// Matches LOCALEMIX_INVALID_ARGUMENT if the last error contains `expected_text`.
inline auto FailsWith(const std::string& expected_text) {
  return ::testing::AllOf(
      LOCALEMIX_INVALID_ARGUMENT,
      ::testing::ResultOf([](localemix_result) { return localemix_get_last_error(); },
                          ::testing::HasSubstr(expected_text)));
}

}  // namespace localemix
