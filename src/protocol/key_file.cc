#include "protocol/key_file.h"

#include <sodium.h>

#include <algorithm>
#include <cerrno>
#include <fstream>
#include <iterator>
#include <sstream>

#include "base/text.h"

namespace localemix {
namespace {

using std::chrono::seconds;
using Fields = std::vector<std::string>;

constexpr UnixTime kNever = KeyEntry{}.expires_at;
// The end of the year 9999. Rejects times in milliseconds.
constexpr uint64_t kMaxUnixSeconds = 253'402'300'799;

// A field longer than any valid integer may be a secret in the wrong column.
std::string QuoteField(const std::string& field) {
  constexpr size_t kMaxIntegerDigits = 20;
  if (field.size() <= kMaxIntegerDigits) return QuoteText(field);
  return "of " + std::to_string(field.size()) + " characters";
}

Fields SplitFields(const std::string& line) {
  std::istringstream stream{std::string(TrimText(line.substr(0, line.find('#'))))};
  return {std::istream_iterator<std::string>(stream), {}};
}

Result<> CheckHeader(const Fields& fields) {
  if (fields.size() != 2 || fields[0] != "localemix-keys") {
    return MakeError("expected the header \"localemix-keys 1\"");
  }
  if (fields[1] != "1") return MakeError("version " + QuoteField(fields[1]) + ": expected 1");
  return {};
}

Result<UnixTime> ParseTime(const std::string& name, const std::string& field) {
  const auto count = ParseInteger<uint64_t>(field);
  if (!count || *count > kMaxUnixSeconds) {
    return MakeError(name + " " + QuoteField(field) + ": expected a Unix time in seconds");
  }
  return UnixTime{seconds{*count}};
}

Result<> AppendKey(const Fields& fields, KeyRing& ring) {
  if (fields.size() != 4) {
    return MakeError("expected 4 fields (id, secret, signs_from, expires_at), found " +
                     std::to_string(fields.size()));
  }
  const auto id = ParseInteger<uint32_t>(fields[0]);
  if (!id) return MakeError("id " + QuoteField(fields[0]) + ": expected a 32-bit unsigned integer");
  if (std::any_of(ring.keys.begin(), ring.keys.end(), [&](auto& key) { return key.id == *id; })) {
    return MakeError("id " + QuoteField(fields[0]) + " is a duplicate");
  }
  Key secret{};
  if (fields[1].size() != 2 * secret.size() ||
      sodium_hex2bin(secret.data(), secret.size(), fields[1].data(), fields[1].size(), nullptr,
                     nullptr, nullptr) != 0) {
    return MakeError("secret of " + std::to_string(fields[1].size()) +
                     " characters: expected 64 hexadecimal digits");
  }
  const Result<UnixTime> signs_from = ParseTime("signs_from", fields[2]);
  if (!signs_from) return MakeError(signs_from.error());
  const Result<UnixTime> expires_at =
      fields[3] == "never" ? kNever : ParseTime("expires_at", fields[3]);
  if (!expires_at) return MakeError(expires_at.error() + ", or \"never\"");
  ring.keys.push_back({*id, secret, *signs_from, *expires_at});
  return {};
}

}  // namespace

std::string FormatKeyFile(const KeyRing& ring) {
  std::string text = "localemix-keys 1\n# id secret signs_from expires_at\n";
  for (const KeyEntry& key : ring.keys) {
    std::array<char, 2 * sizeof(Key) + 1> secret{};
    sodium_bin2hex(secret.data(), secret.size(), key.secret.data(), key.secret.size());
    const seconds signs_from = std::chrono::floor<seconds>(key.signs_from.time_since_epoch());
    const seconds expires_at = std::chrono::ceil<seconds>(key.expires_at.time_since_epoch());
    text += std::to_string(key.id) + " " + secret.data() + " " +
            std::to_string(signs_from.count()) + " " +
            (key.expires_at >= kNever ? "never" : std::to_string(expires_at.count())) + "\n";
  }
  return text;
}

Result<KeyRing> ParseKeyFile(std::string_view text) {
  if (text.size() > kMaxKeyFileSize) {
    return MakeError("the key file exceeds " + std::to_string(kMaxKeyFileSize) + " bytes");
  }
  KeyRing ring;
  bool has_header = false;
  std::istringstream stream{std::string(text)};
  std::string line;
  for (int line_number = 1; std::getline(stream, line); ++line_number) {
    const Fields fields = SplitFields(line);
    if (fields.empty()) continue;
    const Result<> result = has_header ? AppendKey(fields, ring) : CheckHeader(fields);
    if (!result) return MakeError("line " + std::to_string(line_number) + ": " + result.error());
    has_header = true;
  }
  if (ring.keys.empty()) return MakeError("the key file contains no key");
  return ring;
}

Result<KeyRing> ReadKeyFile(const std::filesystem::path& path) {
  const auto add_path = [&](const std::string& error) { return path.string() + ": " + error; };
  std::string text(kMaxKeyFileSize + 1, '\0');
  std::ifstream file(path, std::ios::binary);
  if (!file.read(text.data(), std::ssize(text)) && !file.eof()) {
    return MakeError(add_path(std::generic_category().message(errno)));
  }
  text.resize(file.gcount());
  return ParseKeyFile(text).map_error(add_path);
}

}  // namespace localemix
