// What users stored or wrote for version 0.1.0 works unchanged.
//
// The archive has that version's headers and examples, and what these commands of its program
// wrote:
//
//   cluster up --sites Tokyo,London,Pune --hosts 127.0.1.1 --first-port 7400 --capacity 50
//   admin ban 7; admin mute 8; admin set-world --hearing-range 25; admin member drain 3
//   admin backup map.backup; admin ban 9
//   token --player-id ID --lifetime 4000000000 > player-ID.token
//   cluster down
//
// Its secrets serve only this test. It omits the logs, and the certificates, which would expire.

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "net/socket_address.h"
#include "tests/cluster/cluster_fixture.h"

namespace localemix {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class CompatibilityTest : public ClusterFixture {
 protected:
  void ExtractFiles(const std::string& names) {
    RunCommand("tar --extract --file '" SOURCE_DIRECTORY
               "/tests/cluster/data/release-0.1.0.tar.gz' " +
               names);
  }

  nlohmann::json FetchJson(const std::string& command) {
    return nlohmann::json::parse(RunCommand("localemix admin " + command + " --json"));
  }

  std::vector<std::string> ListSanctions() {
    std::vector<std::string> sanctions;
    const nlohmann::json page = FetchJson("sanctions");
    for (const nlohmann::json& sanction : page.at("sanctions")) {
      sanctions.push_back(sanction.at("player_id").get<std::string>() +
                          (sanction.at("is_banned") ? " banned" : "") +
                          (sanction.at("is_muted") ? " muted" : ""));
    }
    return sanctions;
  }
};

TEST_F(CompatibilityTest, StateDirectoryKeysAndTokensWork) {
  ExtractFiles("");
  const ClusterLayout layout = LoadCluster(GetPath(".localemix")).value();
  const std::array addresses = {layout.processes[0].listen, MakeIpv4Address(kLoopbackIp, 0)};
  ASSERT_TRUE(GenerateSecrets(layout.GetSecretsDirectory(), addresses));
  ASSERT_TRUE(WriteHttpsCertificate(layout));
  StartCluster("");

  EXPECT_THAT(ReadFile(layout.GetLogFile(layout.processes[0])).value(),
              HasSubstr(R"("stored_epoch":6)"));
  EXPECT_THAT(ListSanctions(), ElementsAre("7 banned", "8 muted", "9 banned"));
  const nlohmann::json map = FetchJson("map");
  EXPECT_EQ(map["world"]["hearing_range"], 25);
  EXPECT_EQ(map["members"][2]["state"], "draining");

  const RunningProgram speaker = StartSpeaker("--token $(cat player-2.token)");
  StartCommand("localemix talk --token $(cat player-1.token)")
      .ExpectOutput("speaker_level player_id=2");
  EXPECT_THAT(RunCommand("localemix talk --token $(cat player-7.token)", 1), HasSubstr("banned"));
  RunCommand(
      "localemix talk --seconds 0.1 --token $(/usr/bin/python3 examples/mint_token.py "
      ".localemix/secrets/token.keys 3 0,0,0 " +
      FormatAddress(addresses[0]) + ")");

  RunCommand("localemix admin restore map.backup");
  EXPECT_THAT(ListSanctions(), ElementsAre("7 banned", "8 muted"));
}

// The old headers stand for a game that was compiled earlier, and loads the new library.
TEST_F(CompatibilityTest, ExamplesRunWithTheOldAndTheNewHeaders) {
  ExtractFiles("examples include");
  StartCluster("--sites A");
  const RunningProgram speaker = StartSpeaker("--player-id 7 --position 3,0,0");
  for (const char* include_directory : {"include", SOURCE_DIRECTORY "/include"}) {
    for (const char* name : {"listen", "sdl_voice"}) {
      RunCommand(
          fmt::format("cc -Wall -Werror -I'{0}' examples/{1}.c -o {1} -L'{2}' -Wl,-rpath,'{2}' "
                      "-llocalemix $(pkg-config --cflags --libs sdl2)",
                      include_directory, name, LIBRARY_DIRECTORY));
    }
    const RunningProgram sdl = StartCommand(
        "SDL_VIDEODRIVER=dummy SDL_AUDIODRIVER=dummy ./sdl_voice $(localemix token --player-id 2)");
    EXPECT_THAT(RunCommand("./listen $(localemix token --player-id 1)"),
                HasSubstr("heard a voice"));
    sdl.ExpectOutput("speaker_level player_id=7");
  }
}

}  // namespace
}  // namespace localemix
