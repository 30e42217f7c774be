// A sender is paused between its deadline check and its system call.

#include <gmock/gmock.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "base/serialization.h"
#include "tests/net/test_sockets.h"

namespace {
std::function<void()> before_system_call;
}  // namespace

// NOLINTBEGIN(readability-identifier-naming): the linker's --wrap option fixes these names.
extern "C" int __real_sendmmsg(int socket, mmsghdr* messages, unsigned count, int flags);
extern "C" int __wrap_sendmmsg(int socket, mmsghdr* messages, unsigned count, int flags) {
  if (before_system_call) before_system_call();
  return __real_sendmmsg(socket, messages, count, flags);
}
// NOLINTEND(readability-identifier-naming)

namespace localemix {
namespace {

constexpr Duration kLease = 4ms;
constexpr int kSenderThreadCount = 4;
constexpr int kTrialCount = 200;

enum class DeadlineCheck { kInSink, kInCaller };

// Each datagram holds its own deadline.
[[noreturn]] void SendForever(const Address& destination, DeadlineCheck check) {
  const UdpSocket socket = BindLoopback();
  UdpSink sink(socket);
  while (true) {
    const TimePoint deadline = ReadClock() + kLease;
    std::array<uint8_t, 16> buffer{};
    sink.SendBefore(destination, *SerializeTo(deadline, buffer),
                    check == DeadlineCheck::kInSink ? deadline : kDistantFuture);
    sink.Flush();
  }
}

pid_t StartSenderProcess(const Address& destination, DeadlineCheck check) {
  const pid_t process_id = fork();
  LOCALEMIX_CHECK(process_id >= 0);
  if (process_id > 0) return process_id;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  // Widens the race from nanoseconds to most of each thread's time.
  before_system_call = [] { SleepUntil(ReadClock() + 200us); };
  for (int index = 0; index < kSenderThreadCount; ++index) {
    std::thread(SendForever, destination, check).detach();
  }
  while (true) pause();
}

// Empties the socket, after at least `min_count` datagrams. Counts those that expired before
// `time`.
int CountExpiredDatagrams(UdpSocket& socket, size_t min_count, TimePoint time) {
  int expired_count = 0;
  for (auto texts = ReceiveTexts(socket, min_count); !texts.empty();
       texts = ReceiveTexts(socket, 0)) {
    for (const std::string& text : texts) {
      TimePoint deadline;
      EXPECT_TRUE(Deserialize(ToByteView(text), deadline));
      expired_count += deadline < time ? 1 : 0;
    }
  }
  return expired_count;
}

// Returns how many datagrams left after a pause that outlasted their deadline.
int RunPauseTrials(DeadlineCheck check) {
  UdpSocket receiver = BindLoopback();
  const pid_t sender = StartSenderProcess(receiver.GetLocalAddress(), check);
  int stale_count = 0;
  TimePoint resume_time = kDistantPast;
  for (int trial = 0; trial < kTrialCount; ++trial) {
    SleepUntil(ReadClock() + 1ms);
    stale_count += CountExpiredDatagrams(receiver, 1, resume_time);
    kill(sender, SIGSTOP);
    int status = 0;
    LOCALEMIX_CHECK(waitpid(sender, &status, WUNTRACED) == sender && WIFSTOPPED(status));
    SleepUntil(ReadClock() + kLease);
    stale_count += CountExpiredDatagrams(receiver, 0, resume_time);
    resume_time = ReadClock();
    kill(sender, SIGCONT);
  }
  kill(sender, SIGKILL);
  waitpid(sender, nullptr, 0);
  testing::Test::RecordProperty("stale_count", stale_count);
  return stale_count;
}

TEST(PauseTest, SigstopLetsNoStaleDatagramOutOnAnyThread) {
  EXPECT_EQ(RunPauseTrials(DeadlineCheck::kInSink), 0);
}

TEST(PauseTest, TrialsDetectASenderThatOnlyReadsTheClock) {
  EXPECT_GT(RunPauseTrials(DeadlineCheck::kInCaller), 0);
}

// As under the cgroup freezer or preemption, no SIGCONT ends this pause.
TEST(PauseTest, PauseWithoutASignalDropsOnlyTheExpiredDatagram) {
  UdpSocket socket = BindLoopback();
  UdpSink sink(socket);
  const TimePoint deadline = ReadClock() + 100ms;
  sink.Send(socket.GetLocalAddress(), ToByteView("first"));
  sink.SendBefore(socket.GetLocalAddress(), ToByteView("stale"), deadline);
  sink.SendBefore(socket.GetLocalAddress(), ToByteView("last"), deadline + 1h);
  before_system_call = [&] { SleepUntil(deadline); };
  sink.Flush();
  before_system_call = nullptr;
  EXPECT_THAT(ReceiveTexts(socket, 2), testing::ElementsAre("first", "last"));
  EXPECT_EQ(sink.GetCounters().failed_datagrams, 0);
}

}  // namespace
}  // namespace localemix
