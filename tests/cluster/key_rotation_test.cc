// `keys rotate` after a failure. No server runs.

#include "protocol/key_file.h"
#include "tests/cluster/cluster_fixture.h"

namespace localemix {
namespace {

class KeyRotationTest : public ClusterFixture {
 protected:
  void SetUp() override {
    ASSERT_TRUE(WriteFileAtomically(GetPath("topology.toml"), R"(
        sites = ["A", "B"]
        hosts = ["127.0.0.2", "127.0.0.3"]
        capacity = 10)"));
    RunCommand("localemix cluster init topology.toml");
  }

  std::vector<std::string> ReadKeyFiles() const {
    std::vector<std::string> texts;
    for (const std::string directory : {"", "hosts/127.0.0.2/"}) {
      for (const char* name : {kTokenKeysFile, kPeerKeysFile}) {
        texts.push_back(ReadFile(GetPath(".localemix/" + directory + "secrets/" + name)).value());
      }
    }
    return texts;
  }
};

TEST_F(KeyRotationTest, InvalidKeyFileChangesNothing) {
  ASSERT_TRUE(WriteFileAtomically(GetPath(".localemix/secrets/peer.keys"), "invalid"));
  const std::vector<std::string> expected = ReadKeyFiles();
  RunCommand("localemix keys rotate", 1);
  EXPECT_EQ(ReadKeyFiles(), expected);
}

TEST_F(KeyRotationTest, FailedWriteChangesNothing) {
  const std::vector<std::string> expected = ReadKeyFiles();
  RunCommand("rm .localemix/hosts/127.0.0.3/secrets/peer.keys");
  RunCommand("mkdir .localemix/hosts/127.0.0.3/secrets/peer.keys");
  RunCommand("localemix keys rotate", 1);
  EXPECT_EQ(ReadKeyFiles(), expected);
}

TEST_F(KeyRotationTest, KeyOfAKilledCommandNeverSigns) {
  // The command blocks when it reads this file to copy it, after it has written the keys.
  RunCommand("mv .localemix/secrets/admin.token .");
  RunCommand("mkfifo .localemix/secrets/admin.token");
  const std::vector<std::string> old_files = ReadKeyFiles();
  {
    const RunningProgram command =
        StartCommand("localemix keys rotate --activation-seconds 1 --overlap-seconds 300");
    ASSERT_TRUE(WaitUntil(
        [&] { return ReadKeyFiles()[0] != old_files[0] && ReadKeyFiles()[1] != old_files[1]; },
        60s));
  }
  RunCommand("mv admin.token .localemix/secrets");

  const UnixTime now = ReadWallClock();
  RunCommand("localemix keys rotate");
  RunCommand("localemix keys activate --allow-unreachable --activation-seconds 600");
  for (const std::string& text : ReadKeyFiles()) {
    const KeyRing ring = ParseKeyFile(text).value();
    EXPECT_EQ(ring.FindSigningKey(now + 10s)->id, 1);
    EXPECT_EQ(ring.FindSigningKey(now + 598s)->id, 1);
    EXPECT_EQ(ring.FindSigningKey(ReadWallClock() + 600s)->id, 3);
  }
}

TEST_F(KeyRotationTest, OutputToAClosedPipeChangesNothing) {
  const std::vector<std::string> expected = ReadKeyFiles();
  RunCommand("mkfifo fifo");
  RunCommand("localemix keys rotate 3<>fifo >fifo 3<&-", 1);
  EXPECT_EQ(ReadKeyFiles(), expected);
}

TEST_F(KeyRotationTest, FailedOutputChangesNothing) {
  const std::vector<std::string> expected = ReadKeyFiles();
  RunCommand("localemix keys rotate > /dev/full", 1);
  EXPECT_EQ(ReadKeyFiles(), expected);
}

}  // namespace
}  // namespace localemix
