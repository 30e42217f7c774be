// What users stored or wrote for each released version works unchanged.
//
// release-VERSION.tar.gz has that version's headers and examples, and what these commands of its
// program wrote. Those marked * ran from 0.2.0 on, and those marked + only with 0.3.0.
//
//   cluster up --sites Tokyo,London,Pune --hosts HOST --first-port 7400 --capacity 50
//   admin ban 7; admin mute 8; admin set-world --hearing-range 25; admin member drain 3
// * admin member add 1 ... --capacity 60 --extra-client-addresses [::1]:7400; admin kick 8
//   admin backup map.backup
// + admin restore map.backup; admin backup map.backup
//   admin ban 9
// * keys rotate; keys bearer-token ROLE > ROLE.token
//   token --player-id ID --lifetime 4000000000 > player-ID.token
//   token --player-id 1 --position ... --update > player-1.update
//   cluster down
//
// HOST is 127.0.1.N for 0.N.0, so that all can run at once.
// The archive omits the logs, and the certificates, which would expire. deployment-VERSION.tar.gz
// has all that `cluster init topology.toml` wrote for three hosts. The secrets serve only this
// test.

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/text.h"
#include "map/map_backup.h"
#include "net/socket_address.h"
#include "server/cluster/cluster_resizing.h"
#include "server/cluster/host_directories.h"
#include "server/config/certificates.h"
#include "tests/cluster/cluster_fixture.h"

namespace localemix {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

struct Release {
  const char* version;
  uint64_t stored_epoch;

  friend void PrintTo(const Release& release, std::ostream* output) { *output << release.version; }
};

class CompatibilityTest : public ClusterFixture, public testing::WithParamInterface<Release> {
 protected:
  void ExtractFiles(const std::string& names, const std::string& archive = "release") {
    RunCommand(fmt::format("tar --extract --file '{}/tests/cluster/data/{}-{}.tar.gz' {}",
                           SOURCE_DIRECTORY, archive, GetParam().version, names));
  }

  // Returns the content of each file of the state directory, by its relative path.
  std::map<std::string, std::string> ReadStateFiles() const {
    std::map<std::string, std::string> files;
    const std::filesystem::path directory = GetPath(".localemix");
    for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) {
      if (entry.is_regular_file())
        files[entry.path().lexically_relative(directory)] = ReadFile(entry.path()).value();
    }
    return files;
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

TEST_P(CompatibilityTest, StateDirectoryKeysAndTokensWork) {
  ExtractFiles("");
  const ClusterLayout layout = LoadCluster(GetPath(".localemix")).value();
  const std::array addresses = {layout.processes[0].listen, MakeIpv4Address(kLoopbackIp, 0)};
  ASSERT_TRUE(GenerateSecrets(layout.GetSecretsDirectory(), addresses));
  ASSERT_TRUE(WriteHttpsCertificate(layout));
  StartCluster("");

  EXPECT_THAT(ReadFile(layout.GetLogFile(layout.processes[0])).value(),
              HasSubstr(fmt::format(R"("stored_epoch":{})", GetParam().stored_epoch)));
  EXPECT_THAT(ListSanctions(), ElementsAre("7 banned", "8 muted", "9 banned"));
  const nlohmann::json map = FetchJson("map");
  EXPECT_EQ(map["world"]["hearing_range"], 25);
  EXPECT_EQ(map["members"][2]["state"], "draining");
  if (GetParam().version != std::string("0.1.0")) {
    EXPECT_EQ(map["members"][0]["capacity"], 60);
    EXPECT_EQ(map["members"][1]["capacity"], 50);
    EXPECT_EQ(map["members"][0]["extra_client_addresses"][0], "[::1]:7400");
    EXPECT_EQ(DecodeBackup(ToByteView(ReadFile(GetPath("map.backup")).value()))
                  .value()
                  .kicks.upserted.size(),
              1);
    RunCommand("localemix admin sanctions --admin-token-file moderation.token");
    RunCommand("localemix admin status --admin-token-file monitoring.token");
  }

  const RunningProgram speaker = StartSpeaker("--token $(cat player-2.token)");
  StartCommand("localemix talk --token $(cat player-1.token) --update $(cat player-1.update)")
      .ExpectOutput("speaker_level player_id=2");
  EXPECT_THAT(RunCommand("localemix talk --token $(cat player-7.token)", 1), HasSubstr("banned"));
  RunCommand(
      "localemix talk --seconds 0.1 --token $(/usr/bin/python3 examples/mint_token.py "
      ".localemix/secrets/token.keys 3 0,0,0 " +
      FormatAddress(addresses[0]) + ")");

  RunCommand("localemix admin restore map.backup");
  EXPECT_EQ(GetIncarnation(FetchJson("map").at("epoch")),
            GetIncarnation(Epoch{GetParam().stored_epoch}) + 1);
  EXPECT_THAT(ListSanctions(), ElementsAre("7 banned", "8 muted"));
  RunCommand("localemix admin backup map.backup");
}

TEST_P(CompatibilityTest, DeploymentOpensAndKeepsItsSettingsAndCertificates) {
  ExtractFiles("", "deployment");
  EXPECT_TRUE(LoadTopology(GetPath("topology.toml"), {}));
  ClusterLayout layout = LoadCluster(GetPath(".localemix")).value();
  ASSERT_EQ(layout.processes.size(), 9);
  for (const ProcessLayout& process : layout.processes) {
    const ClusterLayout host = LoadCluster(GetHostDirectory(layout, process)).value();
    EXPECT_EQ(host.GetMembers(), layout.GetMembers());
    EXPECT_TRUE(LoadSecrets(host.GetSecretsDirectory()));
    const std::filesystem::path file = host.GetConfigFile(process);
    if (process.role == ProcessRole::kMixer) {
      EXPECT_EQ(LoadMixerSettings(file).value().server.listen, process.listen);
    } else if (process.role == ProcessRole::kController) {
      EXPECT_EQ(LoadControllerSettings(file).value().members, layout.GetMembers());
    } else {
      EXPECT_EQ(LoadEtcdSettings(file).value().peer_listen, process.listen);
    }
  }

  const std::map<std::string, std::string> old_files = ReadStateFiles();
  const Address host = ParseAddress("127.0.2.4:1").value();
  const ProcessLayout mixer = PlanAddedMixer(layout, {}, "D", host, host).value();
  ASSERT_TRUE(WriteAddedMixer(layout, mixer));
  RunCommand("localemix keys rotate");
  std::map<std::string, std::string> files = ReadStateFiles();
  for (const auto& [name, content] : old_files) {
    if (testing::Value(name, testing::ContainsRegex("cluster.toml|https|\\.keys"))) continue;
    EXPECT_EQ(files[name], content) << name;
  }
  EXPECT_EQ(files["hosts/127.0.2.1/secrets/https.crt"], files["secrets/https.crt"]);
  EXPECT_TRUE(
      FindIssuer(files["hosts/127.0.2.4/secrets/https.crt"], old_files.at("secrets/ca.crt")));
}

// The old headers stand for a game that was compiled earlier, and loads the new library.
TEST_P(CompatibilityTest, ExamplesRunWithTheOldAndTheNewHeaders) {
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

INSTANTIATE_TEST_SUITE_P(Releases, CompatibilityTest,
                         testing::Values(Release{"0.1.0", 6}, Release{"0.2.0", 8},
                                         Release{"0.3.0", 1'736'512'698'649}));

}  // namespace
}  // namespace localemix
