#include <fmt/format.h>

#include "net/udp_socket.h"
#include "tests/cluster/cluster_fixture.h"

namespace localemix {
namespace {

using testing::HasSubstr;

using OperatorLogTest = ClusterFixture;

TEST_F(OperatorLogTest, NamesTheSettingThatCapsASocketBuffer) {
  RunCommand(fmt::format(
      R"(printf 'sites = ["A"]\nthreads_per_mixer = 1\nfirst_port = {}' > topology.toml)",
      ReserveFreeAddress().port));
  RunCommand("localemix cluster init topology.toml");
  // With CAP_NET_ADMIN, no limit applies.
  const RunningProgram mixer =
      StartCommand(fmt::format("{}localemix mixer --config .localemix/mixer-1/config.toml",
                               geteuid() == 0 ? "setpriv --bounding-set -net_admin " : ""));
  mixer.ExpectOutput("mixer_started");
  for (const char* name : {"rmem_max", "wmem_max"}) {
    const int limit = std::stoi(RunCommand(fmt::format("cat /proc/sys/net/core/{}", name)));
    const std::string line =
        fmt::format(R"("socket_buffer_is_capped","setting":"net.core.{}","size":{},)", name, limit);
    EXPECT_EQ(testing::Value(mixer.ReadOutput(), HasSubstr(line)), limit < kSocketBufferSize)
        << mixer.ReadOutput();
  }
}

TEST_F(OperatorLogTest, HasEveryChangeWithItsRoleAndPlayers) {
  const ClusterLayout layout = StartCluster("--sites A");
  const ProcessLayout controller = layout.GetProcesses(ProcessRole::kController).at(0);
  RunCommand("localemix keys bearer-token moderation > moderation.token");
  RunCommand(
      "localemix admin ban $(seq 1000000000001 1000000001001) --admin-token-file moderation.token");
  EXPECT_THAT(RunCommand("localemix admin map"), testing::ContainsRegex("sanction_count +1001"));
  constexpr int kRequestCount = 40;  // Beyond the rate limit of other events.
  for (int id = 1; id <= kRequestCount; ++id)
    RunCommand(fmt::format("localemix admin mute {}", id));

  RunCommand("localemix token --player-id 77 --position 1,2,0 --update > update");
  RunCommand("yes $(cat update) | head -n 1000 > updates");
  EXPECT_EQ(
      RunCommand(fmt::format("curl --silent --noproxy '*' --oauth2-bearer $(cat moderation.token) "
                             "-H 'Content-Type: text/plain' --data-binary @updates {}/v1/updates",
                             FormatAddress(controller.http_listen))),
      R"({"update_count":1000})");

  const std::string log = ReadFile(layout.GetLogFile(controller)).value();
  const std::string prefix =
      R"("role":"moderation","status":200,"input":"action=ban","player_ids":")";
  EXPECT_THAT(log, HasSubstr(prefix + "1000000000001,1000000000002,"));
  EXPECT_THAT(log, HasSubstr(prefix + "1000000001001\""));
  EXPECT_THAT(
      log,
      HasSubstr(
          R"("sendUpdates","role":"moderation","status":200,"input":"","player_ids":"77,77,)"));
  for (int id = 1; id <= kRequestCount; ++id)
    EXPECT_THAT(log, HasSubstr(fmt::format(R"("action=mute","player_ids":"{}")", id)));
}

}  // namespace
}  // namespace localemix
