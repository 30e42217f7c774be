#include "base/text.h"

#include <array>

namespace localemix {

std::string FormatFloat(float value) {
  std::array<char, 32> text{};
  return {text.data(), std::to_chars(text.data(), text.data() + text.size(), value).ptr};
}

std::string_view TrimText(std::string_view text) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  constexpr std::string_view kWhiteSpace = " \t\r\n";
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  const size_t first = text.find_first_not_of(kWhiteSpace);
  if (first == std::string_view::npos) return {};
  return text.substr(first, text.find_last_not_of(kWhiteSpace) - first + 1);
}

std::string QuoteText(std::string_view text) {
  constexpr size_t kMaxQuotedSize = 64;
  std::string quoted = "\"";
  for (const char character : text.substr(0, kMaxQuotedSize)) {
    const bool is_control = static_cast<uint8_t>(character) < 0x20 || character == 0x7F;
    quoted += is_control ? '?' : character;
  }
  return quoted + (text.size() > kMaxQuotedSize ? "...\"" : "\"");
}

}  // namespace localemix
