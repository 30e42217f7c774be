#include <gmock/gmock.h>

#include "localemix/token.h"
#include "protocol/key_file.h"
#include "sdk/platform.h"
#include "tests/protocol/test_credentials.h"
#include "tests/sdk/api_matchers.h"

namespace localemix {
namespace {

struct TokenApiTest : ::testing::Test {
  TokenApiTest() { CreateSigner(); }
  ~TokenApiTest() override { localemix_destroy_signer(signer); }

  void CreateSigner() {
    localemix_destroy_signer(signer);
    EXPECT_EQ(localemix_create_signer(FormatKeyFile(ring).c_str(), &signer), LOCALEMIX_OK);
  }
  localemix_result MintText() {
    return localemix_mint_token(signer, &state, &options, text.data(), text.size());
  }
  Identity ReadIdentity() {
    return OpenTicket(ring, {}, ParseToken(text.data()).value().ticket).value();
  }

  KeyRing ring = TestCredentials().ring;
  localemix_signer* signer = nullptr;
  std::vector<const char*> addresses =
      std::vector<const char*>(kMaxBootstrapAddresses, "192.0.2.1:7000");
  localemix_player_state state{.player_id = 5};
  localemix_token_options options{addresses.data(), addresses.size()};
  std::array<char, LOCALEMIX_MAX_TOKEN_SIZE> text{};
};

TEST_F(TokenApiTest, DefaultsFollowMintTime) {
  const UnixTime start = ReadUnixTime();
  ASSERT_EQ(MintText(), LOCALEMIX_OK);
  const Identity identity = ReadIdentity();
  EXPECT_GE(identity.issued_at, start);
  EXPECT_EQ(identity.login_generation, identity.issued_at.time_since_epoch().count());
  EXPECT_EQ(identity.expires_at, identity.issued_at + 300s);
  EXPECT_EQ(ReadPlayerState(ParseToken(text.data())->signed_state)->max_speed, 10);
  ASSERT_EQ(MintText(), LOCALEMIX_OK);
  EXPECT_NE(ReadIdentity().session_key, identity.session_key);
}

TEST_F(TokenApiTest, LargestTokenFitsDocumentedBuffer) {
  const std::vector<uint64_t> blocked(kMaxSignedListSize, UINT64_MAX);
  state = {.player_id = UINT64_MAX,
           .instance = UINT32_MAX,
           .blocked_player_ids = blocked.data(),
           .blocked_player_count = blocked.size()};
  options.lifetime_seconds = UINT32_MAX;
  options.login_generation = UINT64_MAX;
  ASSERT_EQ(MintText(), LOCALEMIX_OK);
  EXPECT_EQ(ReadIdentity().login_generation, UINT64_MAX);
  EXPECT_EQ(ReadIdentity().expires_at - ReadIdentity().issued_at, UINT32_MAX * 1s);
}

TEST_F(TokenApiTest, SignedUpdateCarriesEveryFieldInWorldUnits) {
  const uint64_t blocked_id = 8;
  state = {5, 2, {LOCALEMIX_AXES_UNREAL}, {200, 100, 300}, 2500, true, true, &blocked_id, 1};
  ASSERT_EQ(localemix_sign_update(signer, &state, text.data(), text.size()), LOCALEMIX_OK);
  using ::testing::_;
  EXPECT_THAT(VerifyPlayerState(ring, {}, ParseSignedState(text.data()).value()).value(),
              ::testing::FieldsAre(PlayerId{5}, _, InstanceId{2}, Vector3{1, 2, 3}, _, 25, true,
                                   true, false, ::testing::ElementsAre(PlayerId{8}), _, _, _, false,
                                   VoiceRole{}, ::testing::IsEmpty()));
}

TEST_F(TokenApiTest, TeleportAndRoleEachChangeOnlyTheirOwnFields) {
  const uint64_t blocked_id = 8;
  ASSERT_EQ(MintText(), LOCALEMIX_OK);
  const std::string token = text.data();
  PlayerState merged = ReadPlayerState(ParseToken(token)->signed_state).value();
  const auto merge_update = [&] {
    return MergeState(merged,
                      VerifySignedUpdate(ring, {}, ParseSignedState(text.data()).value()).value());
  };
  using ::testing::_;
  state = {5, 9, {LOCALEMIX_AXES_UNREAL}, {NAN, 0, 0}, 2500, true, true, &blocked_id, 1};
  ASSERT_EQ(localemix_sign_role(signer, &state, nullptr, text.data(), text.size()), LOCALEMIX_OK);
  EXPECT_THAT(merge_update(), ::testing::FieldsAre(false, true, false));
  state = {5, 2, {LOCALEMIX_AXES_UNREAL}, {200, 100, 300}};
  ASSERT_EQ(localemix_sign_teleport(signer, &state, token.c_str(), 7, text.data(), text.size()),
            LOCALEMIX_OK);
  EXPECT_THAT(merge_update(), ::testing::FieldsAre(true, false, false));
  EXPECT_THAT(merged, ::testing::FieldsAre(PlayerId{5}, _, InstanceId{2}, Vector3{1, 2, 3}, _, 25,
                                           true, true, false, ::testing::ElementsAre(PlayerId{8}),
                                           _, _, _, false, VoiceRole{}, ::testing::IsEmpty()));
  EXPECT_EQ(merged.teleport->id, 7U);
  EXPECT_THAT(localemix_sign_teleport(signer, &state, token.c_str(), 0, text.data(), text.size()),
              FailsWith("teleport_id 0"));
  EXPECT_EQ(merged.teleport->token_digest, DigestToken(ParseToken(token)->session_key));
  EXPECT_THAT(localemix_sign_teleport(signer, &state, "x", 8, text.data(), text.size()),
              FailsWith("token"));
  state.player_id = 6;
  EXPECT_THAT(localemix_sign_teleport(signer, &state, token.c_str(), 8, text.data(), text.size()),
              FailsWith("player_id 6"));
}

TEST_F(TokenApiTest, RoleOptionsTurnRecordingOn) {
  localemix_role_options role{sizeof(role), true};
  ASSERT_EQ(localemix_mint_role_token(signer, &state, &role, &options, text.data(), text.size()),
            LOCALEMIX_OK);
  EXPECT_TRUE(
      VerifyPlayerState(ring, {}, ParseToken(text.data())->signed_state).value().is_recorded);
  ASSERT_EQ(localemix_sign_role(signer, &state, &role, text.data(), text.size()), LOCALEMIX_OK);
  EXPECT_TRUE(VerifySignedUpdate(ring, {}, *ParseSignedState(text.data())).value().is_recorded);
  role.size = 0;
  EXPECT_THAT(localemix_sign_role(signer, &state, &role, text.data(), text.size()),
              FailsWith("role.size 0"));
}

TEST_F(TokenApiTest, RoleOptionsCarryMasksDistancesAndChannels) {
  localemix_channel_membership membership{sizeof(membership), 9, true};
  localemix_role_options role{.size = sizeof(role),
                              .has_masks = true,
                              .hear_mask = 3,
                              .reference_distance = 3000,
                              .max_ear_offset = 500,
                              .channels = &membership,
                              .channel_count = 1};
  state.coordinates = {LOCALEMIX_AXES_UNREAL};
  const auto sign_role = [&] {
    return localemix_sign_role(signer, &state, &role, text.data(), text.size());
  };
  ASSERT_EQ(sign_role(), LOCALEMIX_OK);
  const PlayerState update = VerifySignedUpdate(ring, {}, *ParseSignedState(text.data())).value();
  EXPECT_EQ(update.voice, (VoiceRole{0, 3, 30, 5}));
  EXPECT_THAT(update.channels, ::testing::ElementsAre(ChannelMembership{ChannelId{9}, true}));

  role.max_ear_offset = NAN;
  EXPECT_THAT(sign_role(), FailsWith("max_ear_offset nan"));
  role.reference_distance = -100;
  EXPECT_THAT(sign_role(), FailsWith("reference_distance -1"));
  role.has_masks = false;
  EXPECT_THAT(sign_role(), FailsWith("role.hear_mask 3: expected 0 unless role.has_masks"));
  membership.size = 1;
  EXPECT_THAT(sign_role(), FailsWith("role.channels[].size 1"));
  role.channels = nullptr;
  EXPECT_THAT(sign_role(), FailsWith("role.channels is NULL"));
}

TEST_F(TokenApiTest, ErrorNamesFieldAndValue) {
  localemix_signer* other = signer;
  EXPECT_THAT(localemix_create_signer("secret", &other), FailsWith("line 1"));
  EXPECT_EQ(other, nullptr);
  EXPECT_THAT(localemix_sign_update(signer, nullptr, text.data(), 1), FailsWith("state is NULL"));
  EXPECT_THAT(localemix_sign_update(signer, &state, text.data(), 9), FailsWith("text_capacity 9"));
  addresses[1] = "192.0.2.1";
  EXPECT_THAT(MintText(), FailsWith("bootstrap address \"192.0.2.1\""));
  state.max_speed = -1;
  EXPECT_THAT(MintText(), FailsWith("max_speed -1"));
  state.position.z = NAN;
  EXPECT_THAT(MintText(), FailsWith("position (0, 0, nan)"));
  ring.keys[0].expires_at = UnixTime{1s};
  CreateSigner();
  EXPECT_THAT(MintText(), FailsWith("no key of the key file signs"));
}

}  // namespace
}  // namespace localemix
