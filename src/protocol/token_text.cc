// The text forms of tokens and signed states, declared in token.h.

#include <sodium.h>

#include "base/serialization.h"
#include "base/text.h"
#include "protocol/token.h"

namespace localemix {
namespace {

constexpr std::string_view kTokenPrefix = "lmt1.";
// The same fields, followed by `bootstrap_hosts`.
constexpr std::string_view kHostTokenPrefix = "lmt2.";
constexpr std::string_view kSignedStatePrefix = "lms1.";
constexpr size_t kMaxTextSize = 4096;
constexpr int kBase64Variant = sodium_base64_VARIANT_URLSAFE_NO_PADDING;

std::string EncodeText(std::string_view prefix, ByteView bytes) {
  std::string base64(sodium_base64_encoded_len(bytes.size(), kBase64Variant), '\0');
  sodium_bin2base64(base64.data(), base64.size(), bytes.data(), bytes.size(), kBase64Variant);
  base64.pop_back();
  return std::string(prefix) + base64;
}

Result<Bytes> DecodeText(std::string_view prefix, std::string_view text) {
  if (text.size() > kMaxTextSize) {
    return MakeError("has " + std::to_string(text.size()) + " characters: expected at most " +
                     std::to_string(kMaxTextSize));
  }
  text = TrimText(text);
  if (!text.starts_with(prefix)) {
    return MakeError("prefix " + QuoteText(text.substr(0, prefix.size())) + ": expected " +
                     QuoteText(prefix));
  }
  text.remove_prefix(prefix.size());
  Bytes bytes(text.size() + 1);
  size_t size = 0;
  if (sodium_base642bin(bytes.data(), bytes.size(), text.data(), text.size(), " \r\n=", &size,
                        nullptr, kBase64Variant) != 0) {
    return MakeError("body of " + std::to_string(text.size()) +
                     " characters is truncated or is not URL-safe Base64");
  }
  bytes.resize(size);
  return bytes;
}

struct TokenWithoutHosts : ConnectToken {
  LOCALEMIX_FIELDS(ticket, session_key, signed_state, bootstrap_addresses)
};

template <typename Format>
Result<ConnectToken> DecodeToken(const Bytes& bytes) {
  Format token;
  if (!Deserialize(bytes, token)) {
    return MakeError("body of " + std::to_string(bytes.size()) +
                     " bytes is truncated or malformed");
  }
  return ValidateToken(token).map([&]() -> ConnectToken { return std::move(token); });
}

}  // namespace

std::string FormatToken(const ConnectToken& token) {
  return token.bootstrap_hosts.empty()
             ? EncodeText(kTokenPrefix, Serialize(TokenWithoutHosts{token}))
             : EncodeText(kHostTokenPrefix, Serialize(token));
}

Result<ConnectToken> ParseToken(std::string_view text) {
  const bool has_hosts = TrimText(text).starts_with(kHostTokenPrefix);
  return DecodeText(has_hosts ? kHostTokenPrefix : kTokenPrefix, text)
      .and_then(has_hosts ? DecodeToken<ConnectToken> : DecodeToken<TokenWithoutHosts>)
      .map_error([](const std::string& error) { return "token " + error; });
}

std::string FormatSignedState(ByteView signed_state) {
  return EncodeText(kSignedStatePrefix, signed_state);
}

Result<Bytes> ParseSignedState(std::string_view text) {
  Result<Bytes> bytes = DecodeText(kSignedStatePrefix, text);
  if (!bytes) return MakeError("signed update " + bytes.error());
  if (const auto state = ReadSignedUpdate(*bytes); !state) return MakeError(state.error());
  return bytes;
}

}  // namespace localemix
