#pragma once

#include <cstdio>
#include <cstdlib>
#include <string>
#include <tl/expected.hpp>
#include <utility>

namespace localemix {

// The outcome of an operation on input that may be bad. The error names the field and value.
template <typename T = void>
using Result = tl::expected<T, std::string>;

inline tl::unexpected<std::string> MakeError(std::string message) {
  return tl::unexpected<std::string>(std::move(message));
}

[[noreturn]] inline void AbortOnBrokenInvariant(const char* file, int line, const char* condition) {
  std::fprintf(stderr, "%s:%d: invariant violated: %s\n", file, line, condition);
  std::abort();
}

}  // namespace localemix

// Aborts, in every build type, if `condition` is false. Never use it on input.
#define LOCALEMIX_CHECK(condition) \
  ((condition) ? void() : ::localemix::AbortOnBrokenInvariant(__FILE__, __LINE__, #condition))
