#include <fcntl.h>
#include <sys/stat.h>

#include <csignal>

#include "server/config/epoch_file.h"
#include "server/process/files.h"
#include "tests/cluster/cluster_fixture.h"

namespace localemix {
namespace {

using MixerDiskTest = ClusterFixture;

TEST_F(MixerDiskTest, ReloadsKeysWhileItsDiskHangs) {
  const ClusterLayout layout = StartCluster("--sites A");
  const std::filesystem::path file = GetPath(".localemix/mixer-1/data/epoch");
  ASSERT_TRUE(WaitUntil([&] { return exists(file); }, 60s));
  ASSERT_EQ(mkfifo(GetPath("fifo").c_str(), 0600), 0);  // Opening it blocks.
  std::filesystem::rename(GetPath("fifo"), file);
  RunCommand("localemix admin ban 7");
  SleepUntil(ReadClock() + 1s);

  RunCommand("localemix cluster reload mixer-1");
  const std::filesystem::path log_file = layout.GetLogFile(layout.GetProcess(NodeId{1}));
  EXPECT_TRUE(WaitUntil(
      [&] { return ReadFile(log_file)->find("keys_reloaded") != std::string::npos; }, 10s));
}

TEST_F(MixerDiskTest, StopsOnASignalWhileItsLogHangs) {
  const ClusterLayout layout = StartCluster("--sites A");
  RunCommand("localemix cluster stop mixer-1");
  const std::filesystem::path log_file = GetPath("fifo");
  ASSERT_EQ(mkfifo(log_file.c_str(), 0600), 0);
  const FileDescriptor fifo(open(log_file.c_str(), O_RDWR | O_NONBLOCK | O_CLOEXEC));
  while (write(fifo.GetValue(), "x", 1) == 1) continue;

  const ChildProcess mixer =
      ChildProcess::Spawn({GetSiblingProgram("localemix"), "mixer", "--config",
                           layout.GetConfigFile(layout.GetProcess(NodeId{1}))},
                          log_file)
          .value();
  ASSERT_TRUE(
      WaitUntil([&] { return !FetchMetrics(layout, layout.GetProcess(NodeId{1})).empty(); }, 60s));
  mixer.SendSignal(SIGTERM);
  EXPECT_EQ(mixer.WaitForExit(40s), 0);
}

TEST_F(MixerDiskTest, ExitsWithAnErrorOnASignalWhileItsDiskHangs) {
  const ClusterLayout layout = StartCluster("--sites A");
  RunCommand("localemix cluster stop mixer-1");
  const std::filesystem::path file = GetPath(".localemix/mixer-1/data/epoch");
  std::filesystem::remove(file);
  const ChildProcess mixer =
      ChildProcess::Spawn({GetSiblingProgram("localemix"), "mixer", "--config",
                           layout.GetConfigFile(layout.GetProcess(NodeId{1}))},
                          GetPath("log"))
          .value();
  ASSERT_TRUE(WaitUntil([&] { return exists(file); }, 60s));
  ASSERT_EQ(mkfifo(GetPath("fifo").c_str(), 0600), 0);
  std::filesystem::rename(GetPath("fifo"), file);
  ASSERT_TRUE(WaitUntilReady());
  RunCommand("localemix admin ban 7");
  SleepUntil(ReadClock() + 2s);

  mixer.SendSignal(SIGTERM);
  EXPECT_EQ(mixer.WaitForExit(50s), 1);
  EXPECT_THAT(ReadFile(GetPath("log")).value(), testing::HasSubstr("exit_timed_out"));
}

TEST_F(MixerDiskTest, ExitsWithAnErrorIfItsDiskHangsAtTheStart) {
  const ClusterLayout layout = StartCluster("--sites A");
  RunCommand("localemix cluster stop mixer-1");
  const std::filesystem::path file = GetPath(".localemix/mixer-1/data/epoch");
  std::filesystem::remove(file);
  ASSERT_EQ(mkfifo(file.c_str(), 0600), 0);
  const RunningProgram mixer =
      StartCommand("localemix mixer --config .localemix/mixer-1/config.toml");
  EXPECT_EQ(mixer.process.WaitForExit(50s), 1);
  EXPECT_THAT(mixer.ReadOutput(), testing::HasSubstr("start_timed_out"));
}

TEST_F(MixerDiskTest, RestoreKeepsEveryChangeAfterAnEpochFileOfAnotherDeployment) {
  StartCluster("--sites A,B");
  RunCommand("localemix admin ban 4711");
  RunCommand("localemix cluster stop mixer-1");
  const auto file = EpochFile::Open(GetPath(".localemix/mixer-1/data/epoch")).value();
  file->StoreEpoch(Epoch{1'000'000});
  ASSERT_TRUE(file->Flush());
  StartCommand("localemix cluster start mixer-1").process.WaitForExit(5s);
  const std::string backup = "localemix admin backup --linearizable false latest.backup";
  ASSERT_TRUE(WaitUntil([&] { return StartCommand(backup).process.WaitForExit(60s) == 1; }, 60s));

  RunCommand(backup + " --allow-incomplete");
  RunCommand("localemix admin restore latest.backup");
  EXPECT_TRUE(WaitUntilReady());
  EXPECT_THAT(RunCommand("localemix admin sanctions"), testing::HasSubstr("4711"));
}

}  // namespace
}  // namespace localemix
