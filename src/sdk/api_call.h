#pragma once

// The boundary of the C API: no exception crosses it, and each failure sets the last error.

#include <array>
#include <exception>
#include <initializer_list>
#include <string_view>

#include "base/result.h"
#include "localemix/common.h"

namespace localemix {

// Text that is returned to C. Trivially destructible, so that it is safe in thread-local storage
// of a library that may be unloaded.
class ApiText {
 public:
  // Truncates `text` if necessary.
  void SetText(std::string_view text) {
    buffer_[text.copy(buffer_.data(), buffer_.size() - 1)] = '\0';
  }
  const char* GetText() const { return buffer_.data(); }

 private:
  std::array<char, 256> buffer_{};
};

struct RequiredPointer {
  const char* name;
  const void* value;
};

Result<> CheckPointers(std::initializer_list<RequiredPointer> pointers);
void SetLastApiError(std::string_view message);

// For a struct of the C API that starts with its size.
template <typename Struct>
Result<> CheckSize(const std::string& name, const Struct& value) {
  if (value.size == sizeof(value)) return {};
  return MakeError(name + ".size " + std::to_string(value.size) + ": expected " +
                   std::to_string(sizeof(value)));
}

// Calls `function`, which returns a Result<>, unless one of `pointers` is null.
template <typename Function>
localemix_result RunApiCall(std::initializer_list<RequiredPointer> pointers,
                            const Function& function) {
  try {
    const Result<> result = CheckPointers(pointers).and_then(function);
    if (result) return LOCALEMIX_OK;
    SetLastApiError(result.error());
    return LOCALEMIX_INVALID_ARGUMENT;
  } catch (const std::exception& error) {
    SetLastApiError(error.what());
    return LOCALEMIX_SYSTEM_ERROR;
  }
}

}  // namespace localemix
