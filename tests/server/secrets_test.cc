#include "server/config/secrets.h"

#include <gmock/gmock.h>

#include "net/clock.h"
#include "protocol/key_file.h"
#include "server/config/key_rotation.h"
#include "server/process/files.h"
#include "tests/support/temporary_directory.h"

namespace localemix {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class SecretsTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(GenerateSecrets(directory, {})); }

  Result<> RotateKeys(UnixTime now, const KeyRotation& rotation) const {
    return AddPendingKeys(directory, now).and_then([&] {
      return ActivatePendingKeys(directory, now, rotation);
    });
  }

  TemporaryDirectory parent;
  fs::path directory = parent.GetPath() / "secrets";
};

TEST_F(SecretsTest, OnlyTheOwnerCanReadThem) {
  EXPECT_EQ(fs::status(directory).permissions(), fs::perms::owner_all);
  std::vector<fs::perms> permissions;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    permissions.push_back(entry.status().permissions());
  }
  EXPECT_EQ(permissions, std::vector(9, fs::perms::owner_read | fs::perms::owner_write));
}

TEST_F(SecretsTest, GeneratingAgainKeepsTheKeysAndTheAuthority) {
  for (const char* name : {kTokenKeysFile, kPeerKeysFile, kAdminTokenFile, kCaKeyFile}) {
    const std::string expected = ReadFile(directory / name).value();
    ASSERT_TRUE(GenerateSecrets(directory, {}));
    EXPECT_EQ(ReadFile(directory / name).value(), expected);
  }
  EXPECT_NE(ReadFile(directory / kTokenKeysFile), ReadFile(directory / kPeerKeysFile));
}

TEST_F(SecretsTest, RotationOverlapsTheKeysAndDropsExpiredOnes) {
  const UnixTime now{1000h};
  ASSERT_TRUE(RotateKeys(now, {.activation_delay = 10s, .overlap = 20s}));
  const Secrets secrets = LoadSecrets(directory).value();
  for (const KeyRing& ring : {secrets.token_keys, secrets.peer_keys}) {
    EXPECT_NE(ring.FindKey(2, now), nullptr);
    EXPECT_EQ(ring.FindSigningKey(now + 9s)->id, 1);
    EXPECT_EQ(ring.FindSigningKey(now + 10s)->id, 2);
    EXPECT_NE(ring.FindKey(1, now + 29s), nullptr);
    EXPECT_EQ(ring.FindKey(1, now + 31s), nullptr);
  }
  ASSERT_TRUE(RotateKeys(now + 1h, {}));
  EXPECT_THAT(
      LoadSecrets(directory).value().peer_keys.keys,
      testing::ElementsAre(testing::Field(&KeyEntry::id, 2), testing::Field(&KeyEntry::id, 3)));
}

TEST_F(SecretsTest, PendingKeysAreAcceptedAndNeitherSignNorExpireTheOldOnes) {
  const UnixTime now = ReadWallClock();
  ASSERT_TRUE(AddPendingKeys(directory, now));
  EXPECT_EQ(HasPendingKeys(directory), true);
  const Secrets secrets = ReloadSecrets(directory).value();
  for (const KeyRing& ring : {secrets.token_keys, secrets.peer_keys}) {
    EXPECT_NE(ring.FindKey(2, now), nullptr);
    EXPECT_EQ(ring.FindSigningKey(now + 10'000h)->id, 1);
  }
  ASSERT_TRUE(ActivatePendingKeys(directory, now, {}));
  EXPECT_EQ(HasPendingKeys(directory), false);
}

TEST_F(SecretsTest, KeyOfASlowerRotationNeverSigns) {
  const UnixTime now = ReadWallClock();
  ASSERT_TRUE(RotateKeys(now, {.activation_delay = 100s}));
  ASSERT_TRUE(RotateKeys(now, {.activation_delay = 10s}));
  const KeyRing ring = LoadSecrets(directory).value().token_keys;
  EXPECT_EQ(ring.FindSigningKey(now + 8s)->id, 1);
  EXPECT_EQ(ring.FindSigningKey(now + 10s)->id, 3);
  EXPECT_EQ(ring.FindSigningKey(now + 100s)->id, 3);
  EXPECT_NE(ring.FindKey(2, now + 100s), nullptr);
}

TEST_F(SecretsTest, LateRepeatOfAnInterruptedRotationKeepsTheKeyInUse) {
  const UnixTime now = ReadWallClock();
  // What release 0.3.0 left when it was killed.
  ASSERT_TRUE(RotateKeys(now - 72h, {}));
  ASSERT_TRUE(WriteFileAtomically(directory / "rotation.unfinished", "1\n1\n"));
  ASSERT_TRUE(RotateKeys(now, {.activation_delay = 10s}));
  const KeyRing ring = LoadSecrets(directory).value().peer_keys;
  ASSERT_NE(ring.FindSigningKey(now), nullptr);
  EXPECT_EQ(ring.FindSigningKey(now)->id, 1);
  EXPECT_EQ(ring.FindSigningKey(now + 10s)->id, 3);
}

// Version 0.1.0 started with such a file, and admitted its tokens.
TEST_F(SecretsTest, TokenKeysNeedNotSignYet) {
  const KeyRing ring{{{.id = 1, .signs_from = ReadWallClock() + 1h}}};
  ASSERT_TRUE(WriteFileAtomically(directory / kTokenKeysFile, FormatKeyFile(ring)));
  EXPECT_TRUE(LoadSecrets(directory));
  EXPECT_FALSE(ReloadSecrets(directory));
}

TEST_F(SecretsTest, NamesAnInvalidFile) {
  ASSERT_TRUE(WriteFileAtomically(directory / kAdminTokenFile, "\n"));
  EXPECT_THAT(LoadSecrets(directory).error(), HasSubstr("admin.token: expected one token"));
  ASSERT_TRUE(WriteFileAtomically(directory / kCaKeyFile, "text"));
  EXPECT_THAT(GenerateSecrets(directory, {}).error(), HasSubstr("ca.key"));
}

}  // namespace
}  // namespace localemix
