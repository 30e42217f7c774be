#include "protocol/key_file.h"

#include <gmock/gmock.h>

#include "tests/protocol/test_credentials.h"

namespace localemix {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;

KeyRing MakeRotatingRing() {
  return {{{1, MakeTestKey(0), {}, kTestTime + 1h}, {2, MakeTestKey(0xA0), kTestTime}}};
}

TEST(KeyRingTest, RotationOverlaps) {
  const KeyRing ring = MakeRotatingRing();
  EXPECT_EQ(ring.FindSigningKey(kTestTime - 1us)->id, 1);
  EXPECT_NE(ring.FindKey(2, kTestTime - 1us), nullptr);
  EXPECT_EQ(ring.FindSigningKey(kTestTime)->id, 2);
  EXPECT_NE(ring.FindKey(1, kTestTime), nullptr);
  EXPECT_EQ(ring.FindKey(1, kTestTime + 1h), nullptr);
  EXPECT_EQ(ring.FindKey(3, kTestTime), nullptr);
  EXPECT_EQ(KeyRing{{ring.keys[0]}}.FindSigningKey(kTestTime + 1h), nullptr);
}

TEST(KeyFileTest, RoundTripsEveryField) {
  const KeyRing expected = MakeRotatingRing();
  const KeyRing parsed = ParseKeyFile(FormatKeyFile(expected)).value();
  ASSERT_EQ(parsed.keys.size(), 2);
  for (size_t index = 0; index < 2; ++index) {
    const KeyEntry& key = expected.keys[index];
    EXPECT_THAT(parsed.keys[index],
                ::testing::FieldsAre(key.id, key.secret, key.signs_from, key.expires_at));
  }
}

TEST(KeyFileTest, AcceptsByteOrderMarkCrlfTabsCommentsAndUpperCase) {
  const std::string text = "\xEF\xBB\xBF# Title\r\nlocalemix-keys 1\r\n\r\n 5\t" +
                           std::string(64, 'A') + "  0 never # Comment";
  EXPECT_THAT(ParseKeyFile(text).value().keys.at(0).secret, ::testing::Each(0xAA));
}

TEST(KeyFileTest, ErrorNamesLineFieldAndValueButNoSecret) {
  const std::string header = "localemix-keys 1\n";
  const std::string secret(64, 'a');
  const std::string row = "1 " + secret + " 0 never\n";
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"", "no key"},
      {header, "no key"},
      {row, "line 1: expected the header"},
      {"localemix-keys 2\n", "line 1: version \"2\""},
      {header + "1 " + secret, "line 2: expected 4 fields"},
      {header + secret + " 1 0 never", "line 2: id of 64 characters"},
      {header + row + row, "line 3: id \"1\" is a duplicate"},
      {header + "1 " + secret + "a 0 never", "secret of 65 characters"},
      {header + "1 " + secret.substr(2) + "gg 0 never", "secret of 64 characters"},
      {header + "1 " + secret + " 1800000000000 never", "signs_from \"1800000000000\""},
      {header + "1 " + secret + " 0 soon", "expires_at \"soon\""},
      {std::string(kMaxKeyFileSize + 1, '\n'), "exceeds 65536 bytes"}};
  for (const auto& [text, expected] : cases) {
    EXPECT_THAT(GetError(ParseKeyFile(text)), AllOf(HasSubstr(expected), Not(HasSubstr("aaaa"))));
  }
}

TEST(KeyFileTest, ReadErrorNamesPath) {
  const std::string path = ::testing::TempDir() + "localemix-missing/token.keys";
  EXPECT_EQ(GetError(ReadKeyFile(path)), path + ": No such file or directory");
}

}  // namespace
}  // namespace localemix
