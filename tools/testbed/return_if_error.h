#pragma once

#include "base/result.h"

// Evaluates `expression`, a Result, and returns its error, if any, from the calling function.
#define LOCALEMIX_RETURN_IF_ERROR(expression)                         \
  do {                                                                \
    if (const auto& checked_result = (expression); !checked_result) { \
      return ::localemix::MakeError(checked_result.error());          \
    }                                                                 \
  } while (false)
