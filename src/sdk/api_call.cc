#include "sdk/api_call.h"

namespace localemix {
namespace {

thread_local ApiText last_error;

}  // namespace

Result<> CheckPointers(std::initializer_list<RequiredPointer> pointers) {
  for (const RequiredPointer& pointer : pointers) {
    if (!pointer.value) return MakeError(std::string(pointer.name) + " is NULL");
  }
  return {};
}

void SetLastApiError(std::string_view message) { last_error.SetText(message); }

}  // namespace localemix

const char* localemix_get_last_error() { return localemix::last_error.GetText(); }
