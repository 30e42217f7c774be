#pragma once

// The text form of one KeyRing. Times are Unix seconds; `#` starts a comment.
//
//   localemix-keys 1
//   # id secret signs_from expires_at
//   1 <64 hexadecimal digits> 0 1800003600
//   2 <64 hexadecimal digits> 1800000000 never

#include <filesystem>
#include <string>
#include <string_view>

#include "base/result.h"
#include "protocol/key_ring.h"

namespace localemix {

inline constexpr size_t kMaxKeyFileSize = 64 * 1024;

// Rounds `signs_from` down and `expires_at` up to whole seconds.
std::string FormatKeyFile(const KeyRing& ring);

// An error names the line, field and value, but never quotes a secret.
Result<KeyRing> ParseKeyFile(std::string_view text);

// An error starts with `path`.
Result<KeyRing> ReadKeyFile(const std::filesystem::path& path);

}  // namespace localemix
