// Runs the commands of docs/runbook.md, with a script in place of ssh and systemd.

#include "tests/cluster/deployment_fixture.h"

namespace localemix {
namespace {

using testing::HasSubstr;

constexpr char kSshFunction[] = R"(
hosts="127.0.0.2 127.0.0.3 127.0.0.4"
ssh() {
  local host=${1#root@} unit=${*: -1}
  local name=${unit#localemix-}
  name=${name/@/-}
  local cluster=(env LOCALEMIX_STATE_DIRECTORY=$host localemix cluster)
  case "${*:2}" in
    cd*) (cd $host && echo *-*) ;;
    "systemctl is-active"*) "${cluster[@]}" status 2>&1 | grep "^$name " | grep -qv " down " ;;
    "systemctl restart"*) "${cluster[@]}" stop $name && "${cluster[@]}" start $name ;;
    *) exit 1 ;;
  esac
}
)";

class RunbookTest : public DeploymentFixture {
 protected:
  std::string RunRestartLoop() {
    const std::string runbook = ReadFile(SOURCE_DIRECTORY "/docs/runbook.md").value();
    const size_t start = runbook.find("    for host in", runbook.find("## Restart or upgrade"));
    const std::string loop = runbook.substr(start, runbook.find("\n\n", start) - start);
    EXPECT_TRUE(WriteFileAtomically(GetPath("loop.sh"), kSshFunction + loop));
    const RunningProgram shell = StartCommand("bash loop.sh");
    EXPECT_EQ(shell.process.WaitForExit(180s), 0) << shell.ReadOutput();
    return shell.ReadOutput();
  }
};

TEST_F(RunbookTest, RestartLoopSkipsAStoppedMixerAndEndsWhileNoMixerAcceptsJoins) {
  for (const char* site : {"A", "B", "C"})
    RunCommand(fmt::format("localemix admin site drain {}", site));
  RunCommand("localemix cluster stop mixer-3 --state-directory 127.0.0.4");
  const std::string output = RunRestartLoop();
  for (const char* name :
       {"mixer-1", "mixer-2", "controller-4", "controller-6", "etcd-7", "etcd-9"})
    EXPECT_THAT(output, HasSubstr(fmt::format("wait {}: done", name)));
  EXPECT_THAT(output, testing::Not(HasSubstr("mixer-3")));
}

TEST_F(RunbookTest, RestartLoopKeepsTheQuorumWhileAnEtcdMemberIsDown) {
  RunCommand("localemix cluster kill etcd-9 --state-directory 127.0.0.4");
  EXPECT_THAT(RunRestartLoop(), HasSubstr("etcd-9 is not ready"));
  RunCommand("localemix admin mute 7");
}

}  // namespace
}  // namespace localemix
