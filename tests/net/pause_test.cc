// A sender is paused between its deadline check and its system call.

#include <gmock/gmock.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "base/serialization.h"
#include "net/deadline_send.h"
#include "net/restartable_send.h"
#include "tests/net/test_sockets.h"
#include "tests/support/known_issue.h"

namespace {
std::function<void()> before_system_call;
// Runs where the kernel can deschedule the thread: between the messages of one sendmmsg call.
std::function<void()> after_first_message;
}  // namespace

// NOLINTBEGIN(readability-identifier-naming): the linker's --wrap option fixes these names.
extern "C" int __real_SendMessagesInWindow(int socket, mmsghdr* messages, unsigned count,
                                           localemix::TickWindow window);
extern "C" int __wrap_SendMessagesInWindow(int socket, mmsghdr* messages, unsigned count,
                                           localemix::TickWindow window) {
  if (before_system_call) before_system_call();
  if (!after_first_message) return __real_SendMessagesInWindow(socket, messages, count, window);
  const int result = __real_SendMessagesInWindow(socket, messages, 1, window);
  if (result != 1) return result;
  after_first_message();
  return 1 + std::max(0, sendmmsg(socket, messages + 1, count - 1, 0));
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

// The child stops for its tracer. It exits with the number of datagrams that it has sent.
pid_t StartTracedSender(const UdpSocket& socket, TimePoint deadline) {
  auto destination = ToSocketAddress(socket.GetLocalAddress());
  std::array messages = {mmsghdr{{.msg_name = &destination, .msg_namelen = sizeof(destination)}}};
  SendMessagesBefore(socket.GetDescriptor(), messages, kDistantPast);  // Measures the tick rate.
  const pid_t process_id = fork();
  LOCALEMIX_CHECK(process_id >= 0);
  if (process_id > 0) return process_id;
  LOCALEMIX_CHECK(ptrace(PTRACE_TRACEME, 0, nullptr, nullptr) == 0);
  before_system_call = [] { raise(SIGSTOP); };
  // A sanitizer would add thousands of instructions to _exit, and the test steps through each.
  syscall(SYS_exit_group, SendMessagesBefore(socket.GetDescriptor(), messages, deadline));
  std::abort();
}

// Returns how many instructions the sender executes before it has sent or exited, up to
// `max_count`. If it reaches that count, it is paused there until its deadline, and then must not
// send.
int RunSteppedTrial(int max_count, Duration lease) {
  UdpSocket socket = BindLoopback();
  const TimePoint deadline = ReadClock() + lease;
  const pid_t sender = StartTracedSender(socket, deadline);
  int status = 0;
  const auto wait_for_stop = [&] { return waitpid(sender, &status, 0) > 0 && WIFSTOPPED(status); };
  int count = 0;
  bool has_sent = false;
  for (; wait_for_stop(); ++count) {
    has_sent = !ReceiveTexts(socket, 0).empty();
    if (has_sent || count == max_count) break;
    ptrace(PTRACE_SINGLESTEP, sender, nullptr, nullptr);
  }
  if (!WIFSTOPPED(status)) return count;
  if (!has_sent) SleepUntil(deadline);
  ptrace(PTRACE_CONT, sender, nullptr, nullptr);
  EXPECT_FALSE(wait_for_stop());
  EXPECT_EQ(status, W_EXITCODE(has_sent ? 1 : 0, 0)) << "after " << count << " instructions";
  return count;
}

// Without the restartable sequence, this fails at each instruction after the counter is read.
TEST(PauseTest, PauseAfterAnyInstructionLetsNoStaleDatagramOut) {
  const int instruction_count = RunSteppedTrial(INT_MAX, 1h);
  RecordProperty("instruction_count", instruction_count);
  for (int count = 0; count < instruction_count; ++count) {
    RunSteppedTrial(count, 10ms);
  }
}

TEST(PauseTest, SigstopLetsNoStaleDatagramOutOnAnyThread) {
  EXPECT_EQ(RunPauseTrials(DeadlineCheck::kInSink), 0);
}

TEST(PauseTest, TrialsDetectASenderThatOnlyReadsTheClock) {
  EXPECT_GT(RunPauseTrials(DeadlineCheck::kInCaller), 0);
}

// Stops the sender inside sendmmsg until its deadline, and returns how many datagrams it has sent.
// Returns nullopt if `lease` ends before the sender enters the system call.
std::optional<int> RunFrozenSystemCallTrial(Duration lease) {
  const UdpSocket socket = BindLoopback();
  const TimePoint deadline = ReadClock() + lease;
  const pid_t sender = StartTracedSender(socket, deadline);
  int status = 0;
  bool was_frozen = false;
  while (waitpid(sender, &status, 0) > 0 && WIFSTOPPED(status)) {
    __ptrace_syscall_info info{};
    LOCALEMIX_CHECK(ptrace(PTRACE_GET_SYSCALL_INFO, sender, sizeof(info), &info) > 0);
    if (info.op == PTRACE_SYSCALL_INFO_ENTRY && info.entry.nr == SYS_sendmmsg) {
      SleepUntil(deadline);
      was_frozen = true;
    }
    ptrace(PTRACE_SETOPTIONS, sender, nullptr, PTRACE_O_TRACESYSGOOD);
    ptrace(PTRACE_SYSCALL, sender, nullptr, nullptr);
  }
  LOCALEMIX_CHECK(WIFEXITED(status));
  return was_frozen ? std::optional(WEXITSTATUS(status)) : std::nullopt;
}

TEST(PauseKnownIssueTest, FreezeInsideTheSystemCallLetsNoStaleDatagramOut) {
  std::optional<int> sent_count;
  for (Duration lease = 100ms; !sent_count && lease < 10s; lease *= 2)
    sent_count = RunFrozenSystemCallTrial(lease);
  ASSERT_TRUE(sent_count);
  ExpectKnownFailure([&] { EXPECT_EQ(sent_count, 0); });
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

TEST(PauseTest, PreemptionBetweenTheMessagesOfABatchLetsNoStaleDatagramOut) {
  UdpSocket socket = BindLoopback();
  UdpSink sink(socket);
  const TimePoint deadline = ReadClock() + 100ms;
  sink.SendBefore(socket.GetLocalAddress(), ToByteView("first"), deadline + 1h);
  sink.Send(socket.GetLocalAddress(), ToByteView("second"));
  sink.SendBefore(socket.GetLocalAddress(), ToByteView("stale"), deadline);
  sink.SendBefore(socket.GetLocalAddress(), ToByteView("last"), deadline + 1h);
  after_first_message = [&] { SleepUntil(deadline); };
  sink.Flush();
  after_first_message = nullptr;
  EXPECT_THAT(ReceiveTexts(socket, 3), testing::ElementsAre("first", "second", "last"));
  EXPECT_EQ(sink.TakeMissedDeadline(), deadline);
}

}  // namespace
}  // namespace localemix
