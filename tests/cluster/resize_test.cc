// `cluster add-mixer`, `remove-mixer` and `keys rotate` under concurrency, failures and retries.

#include <absl/strings/str_replace.h>

#include "server/config/certificates.h"
#include "tests/cluster/deployment_fixture.h"

namespace localemix {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;

class ResizeTest : public DeploymentFixture {
 protected:
  std::string AddMixer(const std::string& site, const std::string& host, int expected_status = 0) {
    return RunCommand(fmt::format("localemix cluster add-mixer --site {} --host {}", site, host),
                      expected_status);
  }

  // Both return "ID address" for each process that `cluster init` did not create.
  std::vector<std::string> ListAddedMembers() {
    std::vector<std::string> entries;
    const auto map = nlohmann::json::parse(RunCommand("localemix admin map --json"));
    for (const nlohmann::json& member : map.at("members")) {
      if (member.at("id") <= 9) continue;
      entries.push_back(member.at("id").dump() + " " +
                        member.at("peer_address").get<std::string>());
    }
    return entries;
  }
  std::vector<std::string> ListAddedProcesses() {
    std::vector<std::string> entries;
    const ClusterLayout layout = LoadCluster(GetPath(".localemix")).value();
    for (const ProcessLayout& process : std::span(layout.processes).subspan(9)) {
      entries.push_back(
          fmt::format("{} {}", ToInteger(process.node_id), FormatAddress(process.peer_address)));
    }
    return entries;
  }

  std::string ReadStateFile(const std::string& name) const {
    return ReadFile(GetPath(".localemix/" + name)).value();
  }
  void WriteStateFile(const std::string& name, const std::string& content) const {
    ASSERT_TRUE(WriteFileAtomically(GetPath(".localemix/" + name), content));
  }
};

TEST_F(ResizeTest, ARepeatedAdditionCreatesNoSecondMixerUnlessItAsksForOne) {
  EXPECT_THAT(AddMixer("D", "127.0.0.5"), HasSubstr("mixer-10"));
  EXPECT_THAT(AddMixer("d", "127.0.0.5"), HasSubstr("mixer-10"));
  EXPECT_EQ(LoadCluster(GetPath(".localemix")).value().processes.size(), 10);
  EXPECT_THAT(AddMixer("D", "127.0.0.5 --another"), HasSubstr("mixer-11"));
}

TEST_F(ResizeTest, MixersOfAHostBehindNatAdvertiseItsClientAddress) {
  AddMixer("D", "127.0.0.5 --client-address 127.0.0.6");
  AddMixer("D", "127.0.0.5 --another");
  const auto map = nlohmann::json::parse(RunCommand("localemix admin map --json"));
  std::vector<std::string> client_addresses;
  for (const nlohmann::json& member : map.at("members")) {
    if (member.at("id") > 9) client_addresses.push_back(member.at("client_address"));
  }
  EXPECT_THAT(client_addresses, ElementsAre(HasSubstr("127.0.0.6:"), HasSubstr("127.0.0.6:")));
  EXPECT_THAT(ListAddedMembers(), ElementsAre(HasSubstr("127.0.0.5:"), HasSubstr("127.0.0.5:")));
}

TEST_F(ResizeTest, ConcurrentCommandsAllTakeEffect) {
  std::vector<RunningProgram> commands;
  for (const char* host : {"127.0.0.5", "127.0.0.6", "127.0.0.6"}) {
    commands.push_back(StartCommand(
        fmt::format("localemix cluster add-mixer --another --site C --host {}", host)));
    commands.push_back(StartCommand("localemix keys rotate"));
  }
  for (const RunningProgram& command : commands) command.ExpectExit(0);
  EXPECT_EQ(ListAddedMembers().size(), 3);
  EXPECT_EQ(ListAddedMembers(), ListAddedProcesses());
  EXPECT_EQ(LoadSecrets(GetPath(".localemix/secrets")).value().peer_keys.keys.size(), 4);
  EXPECT_EQ(ReadStateFile("hosts/127.0.0.5/secrets/peer.keys"), ReadStateFile("secrets/peer.keys"));
}

TEST_F(ResizeTest, RetryCompletesACommandThatCouldNotWriteItsFiles) {
  WriteStateFile("hosts/127.0.0.5", "A file in place of the directory.");
  AddMixer("D", "127.0.0.5", 1);
  fs::remove(GetPath(".localemix/hosts/127.0.0.5"));
  AddMixer("D", "127.0.0.6");
  EXPECT_THAT(AddMixer("A", "127.0.0.5", 1), HasSubstr("belongs to member 10"));
  EXPECT_THAT(AddMixer("D", "127.0.0.5"), HasSubstr("mixer-10"));
  EXPECT_THAT(ListAddedMembers(), ElementsAre(HasSubstr("10 127.0.0.5"), HasSubstr("11 ")));
  EXPECT_EQ(ListAddedMembers(), ListAddedProcesses());

  RunCommand("localemix admin member remove 10");
  RunCommand("localemix cluster remove-mixer mixer-10");
  EXPECT_EQ(ListAddedMembers(), ListAddedProcesses());
}

TEST_F(ResizeTest, HostsAndSiteNamesCanBeReplacedIndefinitely) {
  for (size_t index = 0; index < kMaxSites && !HasFailure(); ++index) {
    AddMixer(fmt::format("Site{}", index), "127.0.0.5");
    RunCommand(fmt::format("localemix cluster remove-mixer mixer-{}", 10 + index));
    RunCommand(fmt::format("localemix admin site remove Site{}", index));
  }
}

TEST_F(ResizeTest, TheIdOfARemovedMixerIsNotReused) {
  RunCommand("localemix admin backup map.backup");
  AddMixer("A", "127.0.0.5");
  RunCommand("localemix cluster remove-mixer mixer-10");
  RunCommand("localemix admin restore map.backup");
  EXPECT_THAT(AddMixer("A", "127.0.0.6"), HasSubstr("mixer-11"));
}

TEST_F(ResizeTest, ARemovedMixerThatARestoreListsIsNotAdopted) {
  AddMixer("A", "127.0.0.5");
  RunCommand("localemix admin backup map.backup");
  RunCommand("localemix cluster remove-mixer mixer-10");
  RunCommand("localemix admin restore map.backup");
  ASSERT_THAT(AddMixer("A", "127.0.0.5", 1), HasSubstr("belongs to member 10"));
  RunCommand("localemix admin member remove 10");
  EXPECT_THAT(AddMixer("A", "127.0.0.5"), HasSubstr("mixer-11"));
}

TEST_F(ResizeTest, OpensALayoutThatListsAHostTwice) {
  const std::string layout = ReadStateFile("cluster.toml");
  const std::string repeated =
      absl::StrReplaceAll(layout, {{R"("127.0.0.4")", R"("127.0.0.4", "127.0.0.4")"}});
  ASSERT_NE(repeated, layout);
  WriteStateFile("cluster.toml", repeated);
  RunCommand("localemix admin ban 7");
}

TEST_F(ResizeTest, RefusesToRemoveAServingMixerWhoseHttpPortIsUnreachable) {
  ClusterLayout layout = LoadCluster(GetPath(".localemix")).value();
  layout.processes[0].http_listen = ReserveFreeAddress();
  ASSERT_TRUE(WriteLayoutFile(layout));
  EXPECT_THAT(RunCommand("localemix cluster remove-mixer mixer-1", 1), HasSubstr("is serving"));
  RunCommand("localemix cluster kill mixer-1 --state-directory 127.0.0.2");
  RunCommand("localemix cluster remove-mixer mixer-1");
}

TEST_F(ResizeTest, HostsKeepTheirHttpsCertificateAndTrustOnlyTheClustersAuthority) {
  const std::string cluster_authority = ReadStateFile("secrets/ca.crt");
  const Credential company = CreateCertificateAuthority("company");
  const Credential https =
      IssueCertificate(company, "https", CertificateUsage::kServer, {}).value();
  WriteStateFile("secrets/ca.crt", cluster_authority + company.certificate);
  WriteStateFile("hosts/127.0.0.2/secrets/https.crt", https.certificate);
  WriteStateFile("hosts/127.0.0.2/secrets/https.key", https.private_key);
  for (const std::string command : {"cluster add-mixer --site A --host 127.0.0.2", "keys rotate",
                                    "cluster remove-mixer mixer-10"}) {
    RunCommand("localemix " + command);
    EXPECT_EQ(ReadStateFile("hosts/127.0.0.2/secrets/ca.crt"), cluster_authority) << command;
    EXPECT_EQ(ReadStateFile("hosts/127.0.0.2/secrets/https.crt"), https.certificate) << command;
    EXPECT_EQ(ReadStateFile("hosts/127.0.0.2/secrets/https.key"), https.private_key) << command;
  }
}

TEST_F(ResizeTest, HostRestartsAProcessWhoseCertificateHasAnotherAuthority) {
  const std::array addresses = {LoadCluster(GetPath(".localemix")).value().processes[0].listen};
  const Credential https = IssueCertificate(CreateCertificateAuthority("company"), "https",
                                            CertificateUsage::kServer, addresses)
                               .value();
  ASSERT_TRUE(WriteFileAtomically(GetPath("127.0.0.2/secrets/https.crt"), https.certificate));
  ASSERT_TRUE(WriteFileAtomically(GetPath("127.0.0.2/secrets/https.key"), https.private_key));
  RunCommand("localemix cluster restart mixer-1 --state-directory 127.0.0.2");
}

TEST_F(ResizeTest, RunningSupervisorStartsAnAddedMixer) {
  AddMixer("A", "127.0.0.2");
  RunCommand("cp -r .localemix/hosts/127.0.0.2 .");
  RunCommand("localemix cluster start mixer-10 --state-directory 127.0.0.2");
  ASSERT_FALSE(HasFailure());
  EXPECT_TRUE(WaitUntilReady());
  RunCommand("localemix cluster reload all --state-directory 127.0.0.2");
}

}  // namespace
}  // namespace localemix
