#include "server/config/settings.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "server/process/files.h"
#include "tests/support/temporary_directory.h"

namespace localemix {
namespace {

using testing::HasSubstr;

constexpr char kMixerFile[] = R"(node_id = 7
listen = "0.0.0.0:7400"
http_listen = "localhost:7401"
secrets_directory = "secrets"
data_directory = "/var/data"
codec = "tagged"
bitrate = 48000

[[controllers]]
id = 9
peer_address = "[::1]:7402"
)";

class SettingsTest : public testing::Test {
 protected:
  Result<MixerSettings> LoadEdited(const std::string& old_text, const std::string& new_text,
                                   const SettingOverrides& overrides = {}) {
    EXPECT_TRUE(WriteFileAtomically(file, absl::StrReplaceAll(kMixerFile, {{old_text, new_text}})));
    return LoadMixerSettings(file, overrides);
  }

  TemporaryDirectory directory;
  std::filesystem::path file = directory.GetPath() / "mixer.toml";
};

TEST_F(SettingsTest, ReadsValuesAndKeepsDefaults) {
  const MixerSettings settings = LoadEdited("", "").value();
  EXPECT_EQ(settings.server.node_id, NodeId{7});
  EXPECT_EQ(settings.server.http_listen.port, 7401);
  EXPECT_EQ(settings.server.secrets_directory, directory.GetPath() / "secrets");
  EXPECT_EQ(settings.data_directory, "/var/data");
  EXPECT_EQ(settings.threads, 0);
  EXPECT_EQ(settings.engine.codec, Codec::kTagged);
  EXPECT_THAT(settings.controllers,
              testing::ElementsAre(Member{.id = NodeId{9},
                                          .role = MemberRole::kController,
                                          .peer_address = ParseAddress("[::1]:7402").value()}));
}

TEST_F(SettingsTest, FlagsOverrideAndCompleteTheFile) {
  const MixerSettings settings =
      LoadEdited("node_id = 7", "",
                 {{"node_id", "3"}, {"bitrate", "32000"}, {"data_directory", "a"}})
          .value();
  EXPECT_EQ(settings.server.node_id, NodeId{3});
  EXPECT_EQ(settings.engine.bitrate, 32000);
  EXPECT_EQ(settings.data_directory, "a");
  EXPECT_EQ(LoadEdited("", "", {{"node_id", "x"}}).error(),
            R"(--node-id "x": expected an integer from 1 to 4294967295)");
}

TEST_F(SettingsTest, AcceptsFilesAsPeopleSaveThem) {
  const std::string expected = FormatSettings(LoadEdited("", "").value());
  EXPECT_EQ(FormatSettings(LoadEdited("\n", " \r\n\r\n").value()), expected);
  EXPECT_EQ(FormatSettings(LoadEdited("node_id", "\xEF\xBB\xBFnode_id").value()), expected);
  EXPECT_EQ(FormatSettings(LoadEdited("tagged", " Tagged").value()), expected);
}

TEST_F(SettingsTest, ErrorsNameTheFileLineKeyAndValue) {
  const std::array<const char*, 3> cases[] = {
      {"48000", "48", ":7: bitrate = 48: expected an integer from 16000 to"},
      {"48000", "48000.5", ":7: bitrate = 48000.5: expected an integer"},
      {"48000", R"("48000")",
       R"(:7: bitrate = "48000": expected an integer from 16000 to 128000, without quotes)"},
      {"48000", "true", ":7: bitrate = true: expected an integer"},
      {"bitrate = 48000", "sample_rate = 44100", ":7: sample_rate = 44100: expected 24000 or"},
      {"bitrate", "bit_rate", ":7: bit_rate = 48000: unknown key; expected one of bitrate,"},
      {"tagged", "mp3", R"(:6: codec = "mp3": expected one of opus, tagged)"},
      {R"("tagged")", "opus", R"(:6: "codec = opus" is not valid TOML)"},
      {"node_id = 7", "", ": key node_id is missing"},
      {"node_id = 7", "node_id = 9", ":1: node_id = 9: a controller has this ID"},
      {":7400", "", R"(:2: listen = "0.0.0.0": expected HOST:PORT)"},
      {"[::1]", "[::]", R"(:11: controllers[0].peer_address = "[::]:7402": expected an address)"},
      {"id = 9", "id = 9\nport = 1", ":11: controllers[0].port = 1: unknown key"},
      {"[[controllers]]", "[controllers]", ":9: controllers = {...}: expected tables"}};
  for (const auto& [old_text, new_text, expected] : cases) {
    const Result<MixerSettings> settings = LoadEdited(old_text, new_text);
    ASSERT_FALSE(settings) << new_text;
    EXPECT_THAT(settings.error(), HasSubstr(file.string() + expected));
  }
}

TEST_F(SettingsTest, RefusesMissingOversizedAndDeeplyNestedFiles) {
  EXPECT_THAT(LoadMixerSettings(file).error(), HasSubstr(file.string() + ": No such file"));
  EXPECT_THAT(LoadEdited("48000", std::string(kMaxFileSize, ' ')).error(), HasSubstr("exceeds"));
  EXPECT_THAT(LoadEdited("48000", std::string(100'000, '[')).error(), HasSubstr("mixer.toml:7"));
  std::string dotted_key = "a";
  for (int depth = 0; depth < 500'000; ++depth) dotted_key += ".a";
  EXPECT_THAT(LoadEdited("bitrate", dotted_key).error(), HasSubstr("mixer.toml:7"));
}

}  // namespace
}  // namespace localemix
