#include "protocol/token.h"

#include <gmock/gmock.h>

#include "base/serialization.h"
#include "tests/protocol/test_credentials.h"

namespace localemix {
namespace {

using ::testing::HasSubstr;

struct TokenTest : ::testing::Test, TestCredentials {};

TEST_F(TokenTest, TextRoundTripPreservesIdentityAndState) {
  const ConnectToken parsed = ParseToken(FormatToken(token)).value();
  EXPECT_EQ(Serialize(OpenTicket(ring, kTestTime, parsed.ticket).value()), Serialize(identity));
  EXPECT_EQ(Serialize(VerifyPlayerState(ring, kTestTime, parsed.signed_state).value()),
            Serialize(FullState{state}.ToPlayerState()));
  EXPECT_EQ(parsed.bootstrap_addresses, token.bootstrap_addresses);
  EXPECT_EQ(ParseSignedState(FormatSignedState(token.signed_state)).value(), token.signed_state);
}

TEST_F(TokenTest, ParsesTextWithByteOrderMarkLineBreaksAndPadding) {
  const std::string text = "\xEF\xBB\xBF " + FormatToken(token).insert(76, "\r\n") + "==\r\n";
  EXPECT_EQ(Serialize(ParseToken(text).value()), Serialize(token));
}

TEST_F(TokenTest, ExtendedRoleIsSignedWholeAndYieldsToALaterPlainRole) {
  state.voice = {2, 3, 30, 5};
  state.channels = {{ChannelId{9}, true}};
  const Bytes signed_state = SignPlayerState(key, state);
  PlayerState verified = VerifyPlayerState(ring, kTestTime, signed_state).value();
  EXPECT_EQ(verified, FullState{state}.ToPlayerState());
  for (const Bytes& corrupted : MakeCorruptions(signed_state))
    EXPECT_FALSE(VerifyPlayerState(ring, kTestTime, corrupted));

  const Bytes role = SignRole(key, {.player_id = state.player_id, .role_version = kTestTime + 1s});
  EXPECT_EQ(role.front(), 3);  // Backends that sign without this library write that format.
  EXPECT_TRUE(
      MergeState(verified, VerifySignedUpdate(ring, kTestTime, role).value()).widens_audience);
  EXPECT_FALSE(verified.HasExtendedRole());
}

TEST_F(TokenTest, RejectsEveryTruncatedText) {
  const std::string text = FormatToken(token);
  for (size_t size = 0; size < text.size(); ++size) EXPECT_FALSE(ParseToken(text.substr(0, size)));
}

TEST_F(TokenTest, ParseErrorNamesCause) {
  EXPECT_EQ(GetError(ParseToken(FormatSignedState(token.signed_state))),
            R"(token prefix "lms1.": expected "lmt1.")");
  EXPECT_THAT(GetError(ParseToken("lmt1.+/+/")), HasSubstr("URL-safe Base64"));
  EXPECT_THAT(GetError(ParseToken(std::string(5000, 'a'))), HasSubstr("5000 characters"));
  token.ticket.resize(kMaxTicketSize + 1);
  EXPECT_THAT(GetError(ParseToken(FormatToken(token))), HasSubstr("ticket of 129 bytes"));
}

TEST_F(TokenTest, RejectsEveryCorruption) {
  for (const Bytes& ticket : MakeCorruptions(token.ticket)) {
    EXPECT_FALSE(OpenTicket(ring, kTestTime, ticket));
  }
  for (const Bytes& signed_state : MakeCorruptions(token.signed_state)) {
    EXPECT_FALSE(VerifyPlayerState(ring, kTestTime, signed_state));
  }
}

TEST_F(TokenTest, RejectsExpiredOrDifferentKey) {
  for (const KeyEntry& other :
       {KeyEntry{key.id, key.secret, {}, kTestTime}, KeyEntry{key.id, MakeTestKey(1)}}) {
    EXPECT_FALSE(OpenTicket({{other}}, kTestTime, token.ticket));
    EXPECT_FALSE(VerifyPlayerState({{other}}, kTestTime, token.signed_state));
  }
}

TEST_F(TokenTest, RejectsAuthenticStateWithInvalidField) {
  state.max_speed = kMaxSpeedLimit + 1;
  EXPECT_FALSE(VerifyPlayerState(ring, kTestTime, SignPlayerState(key, state)));
}

TEST_F(TokenTest, TeleportAndRoleAreAuthenticatedAndAreNoStateByThemselves) {
  state.teleport = {.id = 1, .version = kTestTime, .is_numbered = true};
  state.role_version = kTestTime;
  for (const Bytes& update : {SignTeleport(key, state), SignRole(key, state)}) {
    EXPECT_TRUE(VerifySignedUpdate(ring, kTestTime, update));
    EXPECT_THAT(GetError(ReadPlayerState(update)), HasSubstr("lacks a"));
    for (const Bytes& corruption : MakeCorruptions(update))
      EXPECT_FALSE(VerifySignedUpdate(ring, kTestTime, corruption));
  }
  for (const Bytes& corruption : MakeCorruptions(SignCheckpoint(key, state)))
    EXPECT_FALSE(VerifyPlayerState(ring, kTestTime, corruption));
}

TEST_F(TokenTest, RejectsThePartOfAnotherPlayer) {
  state.player_id = PlayerId{43};
  state.role_version = kTestTime + 1s;
  std::ranges::copy(SignRole(key, state), std::back_inserter(token.signed_state));
  EXPECT_FALSE(VerifyPlayerState(ring, kTestTime, token.signed_state));
}

TEST_F(TokenTest, MintErrorNamesFieldAndValue) {
  const auto mint = [&] { return GetError(MintToken(key, identity, state, {})); };
  EXPECT_THAT(mint(), HasSubstr("bootstrap_addresses has 0"));
  state.blocked.resize(33);
  EXPECT_THAT(mint(), HasSubstr("blocked has 33"));
  state.max_speed = NAN;
  EXPECT_THAT(mint(), HasSubstr("max_speed nan"));
  state.position.y = INFINITY;
  EXPECT_THAT(mint(), HasSubstr("position (1, inf, 0.5)"));
  state.player_id = PlayerId{5};
  EXPECT_THAT(mint(), HasSubstr("state.player_id 5"));
}

TEST_F(TokenTest, LargestTokenIsWithinSizeLimits) {
  const UnixTime latest = KeyEntry{}.expires_at;
  const PlayerId player_id{UINT64_MAX};
  key.id = UINT32_MAX;
  state = {player_id, latest, InstanceId{UINT32_MAX}, {}, latest};
  state.blocked.assign(kMaxSignedListSize, player_id);
  const auto largest = MintToken(key, {player_id, UINT64_MAX, latest, latest}, state,
                                 std::vector<Address>(kMaxBootstrapAddresses));
  EXPECT_TRUE(ParseToken(FormatToken(largest.value())));
}

TEST(HostNameTokenTest, KeepsItsNamesAndRefusesInvalidOnes) {
  ConnectToken token = TestCredentials().token;
  EXPECT_THAT(FormatToken(token), testing::StartsWith("lmt1."));
  token.bootstrap_hosts = {ParseHostName("eu.voice.example.com:443").value()};
  EXPECT_EQ(ParseToken(FormatToken(token)).value().bootstrap_hosts, token.bootstrap_hosts);
  token.bootstrap_hosts.assign(24, {"mixer-01.frankfurt.voice.example.com", 7400});
  EXPECT_TRUE(ParseToken(FormatToken(token)));
  token.bootstrap_hosts.assign(6, {std::string(250, 'a'), 443});
  EXPECT_THAT(ParseToken(FormatToken(token)).error(), HasSubstr("expected at most 2047"));
  for (const char* text : {"example.com", "192.0.2.300:1", "a b:1", "name:65536", ":1", "[::1]:1"})
    EXPECT_THAT(ParseHostName(text).error(), HasSubstr(text));
}

}  // namespace
}  // namespace localemix
