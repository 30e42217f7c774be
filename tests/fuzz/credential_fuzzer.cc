// Tokens, tickets, signed states, key files and addresses. Whatever parses must round-trip.

#include "base/serialization.h"
#include "protocol/key_file.h"
#include "tests/fuzz/fuzzer.h"
#include "tests/protocol/test_credentials.h"

namespace localemix {
namespace {

template <typename Parser, typename Formatter>
void CheckRoundTrip(const std::string& text, const Parser& parse, const Formatter& format) {
  const Result<std::string> canonical = parse(text).map(format);
  if (canonical) LOCALEMIX_CHECK(parse(*canonical).map(format) == canonical);
}

}  // namespace

std::vector<Bytes> MakeSeedInputs() {
  const TestCredentials credentials;
  const ConnectToken& token = credentials.token;
  return {Serialize(token),
          token.ticket,
          token.signed_state,
          ToBytes(FormatToken(token)),
          ToBytes(FormatSignedState(token.signed_state)),
          ToBytes(FormatKeyFile(credentials.ring)),
          ToBytes(FormatAddress(token.bootstrap_addresses[0])),
          ToBytes(FormatAddress({}))};
}

void RunFuzzInput(ByteView input) {
  static const TestCredentials credentials;
  const std::string text = ToText(input);
  CheckRoundTrip(text, &ParseToken, &FormatToken);
  CheckRoundTrip(text, &ParseSignedState, &FormatSignedState);
  CheckRoundTrip(text, &ParseKeyFile, &FormatKeyFile);
  CheckRoundTrip(text, &ParseAddress, &FormatAddress);
  if (ConnectToken token; Deserialize(input, token))
    CheckRoundTrip(FormatToken(token), &ParseToken, &FormatToken);

  const Bytes bytes = ToBytes(input);
  LOCALEMIX_CHECK(OpenTicket(credentials.ring, kTestTime, input).has_value() ==
                  (bytes == credentials.token.ticket));
  LOCALEMIX_CHECK(VerifyPlayerState(credentials.ring, kTestTime, input).has_value() ==
                  (bytes == credentials.token.signed_state));
}

}  // namespace localemix
