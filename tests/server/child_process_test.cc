#include "server/process/child_process.h"

#include <gmock/gmock.h>

#include <csignal>

namespace localemix {
namespace {

TEST(ChildProcessTest, ReportsHowTheChildEnded) {
  EXPECT_EQ(ChildProcess::Spawn({"sh", "-c", "exit 3"}).value().WaitForExit(10s), 3);
  const ChildProcess child = ChildProcess::Spawn({"sleep", "100"}).value();
  child.SendSignal(SIGTERM);
  EXPECT_EQ(child.WaitForExit(10s), 128 + SIGTERM);
  EXPECT_EQ(ChildProcess::Spawn({"/missing"}).error(),
            "cannot execute /missing: No such file or directory");
}

TEST(ChildProcessTest, CapturesTheOutputOnlyOfASuccessfulProgram) {
  EXPECT_EQ(CaptureProgramOutput({"echo", "text"}, 10s).value(), "text\n");
  EXPECT_EQ(CaptureProgramOutput({"sh", "-c", "printf cause >&2; exit 3"}, 10s).error(),
            "sh exited with status 3: \"cause\"");
  EXPECT_EQ(CaptureProgramOutput({"sleep", "100"}, 1ms).error(), "sleep timed out after 1 ms");
}

TEST(ChildProcessTest, OutlivesTheSpawningThreadButNotItsOwner) {
  pid_t process_id = 0;
  {
    const auto spawn_child = [] { return ChildProcess::Spawn({"sleep", "100"}).value(); };
    const ChildProcess child = std::async(std::launch::async, spawn_child).get();
    process_id = child.GetProcessId();
    EXPECT_EQ(child.WaitForExit(100ms), std::nullopt);
  }
  EXPECT_EQ(getpgid(process_id), -1);
}

}  // namespace
}  // namespace localemix
