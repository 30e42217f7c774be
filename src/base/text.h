#pragma once

// Text helpers for the client library, which links no formatting library.

#include <charconv>
#include <optional>
#include <string>
#include <string_view>

#include "base/bytes.h"

namespace localemix {

// Returns nullopt unless all of `text` is a decimal integer in the range of T.
template <typename T>
std::optional<T> ParseInteger(std::string_view text) {
  T value{};
  const char* const end = text.data() + text.size();
  const std::from_chars_result result = std::from_chars(text.data(), end, value);
  if (result.ec != std::errc{} || result.ptr != end) return std::nullopt;
  return value;
}

// The shortest text that parses back to `value`.
std::string FormatFloat(float value);

// Removes a UTF-8 byte order mark, and white space at both ends.
std::string_view TrimText(std::string_view text);

// Quotes input for an error message: on one line, and truncated if it is long.
std::string QuoteText(std::string_view text);

inline ByteView ToByteView(std::string_view text) {
  return {reinterpret_cast<const uint8_t*>(text.data()), text.size()};
}

inline std::string_view ToStringView(ByteView bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

}  // namespace localemix
