#pragma once

#include <unistd.h>

#include <cerrno>
#include <string>
#include <system_error>
#include <utility>

#include "base/result.h"

namespace localemix {

// Owns a file descriptor. A negative value stands for none.
class FileDescriptor {
 public:
  explicit FileDescriptor(int value = -1) : value_(value) {}
  FileDescriptor(FileDescriptor&& other) noexcept : value_(std::exchange(other.value_, -1)) {}
  FileDescriptor& operator=(FileDescriptor&& other) noexcept {
    std::swap(value_, other.value_);
    return *this;
  }
  ~FileDescriptor() {
    if (IsValid()) close(value_);
  }

  bool IsValid() const { return value_ >= 0; }
  int GetValue() const { return value_; }

 private:
  int value_;
};

// Returns the error "<operation>: <description of errno>".
inline tl::unexpected<std::string> MakeSystemError(const std::string& operation) {
  return MakeError(operation + ": " + std::generic_category().message(errno));
}

}  // namespace localemix
