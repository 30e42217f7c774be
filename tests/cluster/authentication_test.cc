// Every port of a cluster with default settings refuses a peer without its credentials.

#include <fmt/format.h>

#include "base/text.h"
#include "net/udp_sink.h"
#include "peer/peer_network.h"
#include "tests/cluster/cluster_fixture.h"

namespace localemix {
namespace {

using testing::HasSubstr;
using testing::Not;

class AuthenticationTest : public ClusterFixture {
 protected:
  void SetUp() override { ASSERT_TRUE(GenerateSecrets(GetPath("other"), {})); }

  // Returns the HTTP status, or "000" without a response.
  std::string FetchStatus(const std::string& arguments) {
    const RunningProgram curl = StartCommand(
        "curl --http1.1 --silent --noproxy '*' --output /dev/null --write-out '%{http_code}' "
        "--cacert "
        ".localemix/secrets/ca.crt " +
        arguments);
    curl.process.WaitForExit(60s);
    return curl.ReadOutput();
  }

  std::string FetchTlsStatus(const Address& address, const std::string& credential) {
    return FetchStatus(fmt::format("--cert {0}.crt --key {0}.key https://{1}/version", credential,
                                   FormatAddress(address)));
  }

  // True if a server with the peer keys of `secrets_directory` gets a link to `member`.
  static bool CanLinkTo(const Member& member, const std::filesystem::path& secrets_directory,
                        Duration timeout) {
    UdpSocket socket = UdpSocket::Bind(MakeIpv4Address(kLoopbackIp, 0)).value();
    UdpSink sink(socket);
    PeerNetwork network({.node_id = NodeId{99},
                         .keys = LoadSecrets(secrets_directory).value().peer_keys,
                         .clock_origin = ReadClockOrigin(),
                         .seed = 1},
                        sink);
    network.SetMembers({&member, 1});
    ReceiveBuffer buffer;
    const auto exchange_packets = [&] {
      for (const ReceivedDatagram& datagram : socket.ReceiveBatch(buffer)) {
        network.ReceiveDatagram(datagram.arrival, datagram.source, datagram.data);
      }
      network.Poll(ReadClock());
      sink.Flush();
      return network.IsReachable(member.id);
    };
    return WaitUntil(exchange_packets, timeout);
  }

  const ClusterLayout layout = StartCluster("--sites A");
  const ProcessLayout mixer = layout.GetProcesses(ProcessRole::kMixer).at(0);
  const ProcessLayout controller = layout.GetProcesses(ProcessRole::kController).at(0);
  const ProcessLayout etcd = layout.GetProcesses(ProcessRole::kEtcd).at(0);
};

TEST_F(AuthenticationTest, HttpPortsNeedTheAdminTokenExceptForHealthChecks) {
  for (const ProcessLayout& process : {mixer, controller}) {
    EXPECT_EQ(FetchStatus(FormatAddress(process.http_listen) + "/healthz"), "200");
    EXPECT_EQ(FetchStatus(FormatAddress(process.http_listen) + "/metrics"), "401");
    EXPECT_EQ(FetchStatus(FormatAddress(process.http_listen) + "/v1/map"), "401");
    EXPECT_THAT(FetchMetrics(layout, process), HasSubstr("localemix_cpu_seconds_total"));
  }
  const std::string address = ReadFile(layout.directory / "supervisor.address").value();
  EXPECT_EQ(FetchStatus("--request POST " + address + "/v1/processes/mixer-1/kill"), "401");
}

TEST_F(AuthenticationTest, MonitoringAndModerationTokensHaveOnlyTheirOwnRights) {
  const auto fetch_statuses = [&](const char* role) {
    const std::string token(
        TrimText(RunCommand(fmt::format("localemix keys bearer-token {}", role))));
    std::vector<std::string> statuses;
    for (const auto& [method, path] :
         {std::pair("GET", "/metrics"), std::pair("PUT", "/v1/players/9/ban"),
          std::pair("GET", "/v1/backup")}) {
      statuses.push_back(
          FetchStatus(fmt::format("--oauth2-bearer {} --request {} {}{}", token, method,
                                  FormatAddress(controller.http_listen), path)));
    }
    return statuses;
  };
  RunCommand("localemix admin mute 1");  // Waits for a leader.
  EXPECT_THAT(fetch_statuses("monitoring"), testing::ElementsAre("200", "403", "403"));
  EXPECT_THAT(fetch_statuses("support"), testing::ElementsAre("403", "403", "403"));
  EXPECT_THAT(fetch_statuses("moderation"), testing::ElementsAre("403", "200", "403"));
  EXPECT_THAT(fetch_statuses("admin"), testing::ElementsAre("200", "200", "200"));
}

TEST_F(AuthenticationTest, SupportTokenOnlyLooksUpPlayers) {
  RunCommand("localemix keys bearer-token support > support.token");
  RunCommand("localemix keys bearer-token monitoring > monitoring.token");
  const RunningProgram speaker = StartSpeaker("--player-id 7");
  const RunningProgram listener = ExpectVoice("--player-id 8");
  std::string output;
  const auto has_history = [&] {
    output = RunCommand("localemix admin player 8 --admin-token-file support.token");
    return testing::Value(output, HasSubstr("MEAN/MAX_MS"));
  };
  EXPECT_TRUE(WaitUntil(has_history, 60s)) << output;
  EXPECT_THAT(output, testing::ContainsRegex("is_connected +true"));
  EXPECT_THAT(RunCommand("localemix admin mute 8 --admin-token-file support.token", 1),
              HasSubstr("the support token does not permit"));
  RunCommand("localemix admin player 8 --admin-token-file monitoring.token", 1);
}

TEST_F(AuthenticationTest, EtcdPortsNeedACertificateOfTheCluster) {
  for (const Address& address : {etcd.listen, etcd.http_listen, etcd.supervisor_listen}) {
    EXPECT_NE(FetchTlsStatus(address, ".localemix/secrets/etcd-member"), "000");
    EXPECT_EQ(FetchTlsStatus(address, "other/etcd-member"), "000");
    EXPECT_EQ(FetchTlsStatus(address, ".localemix/secrets/https"), "000");
    EXPECT_EQ(FetchStatus("https://" + FormatAddress(address) + "/version"), "000");
    EXPECT_THAT(FetchStatus(FormatAddress(address) + "/version"), testing::AnyOf("000", "400"));
  }
  EXPECT_EQ(FetchTlsStatus(etcd.http_listen, ".localemix/secrets/etcd-client"), "200");
  EXPECT_EQ(FetchTlsStatus(etcd.listen, ".localemix/secrets/etcd-client"), "000");
}

TEST_F(AuthenticationTest, UdpPortsNeedThePeerKeyFromAServer) {
  for (const Member& member : layout.GetMembers()) {
    EXPECT_FALSE(CanLinkTo(member, GetPath("other"), 1s));
    EXPECT_THAT(FetchMetrics(layout, layout.GetProcess(member.id)),
                testing::ContainsRegex(R"(peer_packets_dropped_total\{cause="forged"\} [1-9])"));
    EXPECT_TRUE(CanLinkTo(member, layout.GetSecretsDirectory(), 10s));
  }
}

TEST_F(AuthenticationTest, MixerNeedsATokenOfTheClusterFromAClient) {
  EXPECT_THAT(RunCommand("localemix talk --seconds 0.1 --keys other/token.keys", 1),
              Not(HasSubstr("state=connected")));
  EXPECT_THAT(FetchMetrics(layout, mixer), HasSubstr("localemix_mixer_joins_total 0"));
  EXPECT_THAT(RunCommand("localemix talk --seconds 0.1"), HasSubstr("state=connected"));
}

}  // namespace
}  // namespace localemix
