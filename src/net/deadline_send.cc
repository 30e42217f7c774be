#include "net/deadline_send.h"

#include <unistd.h>

#include <atomic>
#include <csignal>

#include "base/result.h"
#include "net/clock.h"

// Each sending thread keeps a timer armed at or before the deadline of its pending call. If the
// thread does not run when the timer expires, the kernel delivers the timer's signal before the
// thread's next instruction. The handler then invalidates the first message, so that sendmmsg
// fails without sending any. See journal/pause-race.md.

namespace localemix {
namespace {

// No socket address is this short: sendmmsg fails with EINVAL.
constexpr socklen_t kInvalidAddressSize = 1;

class CancellationTimer {
 public:
  CancellationTimer() {
    struct sigaction action {};
    action.sa_sigaction = HandleExpiry;
    action.sa_flags = SA_SIGINFO | SA_RESTART;
    LOCALEMIX_CHECK(sigaction(SIGRTMIN, &action, nullptr) == 0);
    sigset_t signals;
    sigemptyset(&signals);
    sigaddset(&signals, SIGRTMIN);
    pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);

    sigevent event{};
    event.sigev_notify = SIGEV_THREAD_ID;
    event.sigev_signo = SIGRTMIN;
    event.sigev_value.sival_ptr = this;
    event._sigev_un._tid = gettid();  // glibc 2.36 lacks the name sigev_notify_thread_id.
    LOCALEMIX_CHECK(timer_create(CLOCK_BOOTTIME, &event, &timer_) == 0);
  }
  CancellationTimer(const CancellationTimer&) = delete;
  CancellationTimer& operator=(const CancellationTimer&) = delete;
  ~CancellationTimer() { timer_delete(timer_); }

  // An earlier expiry is kept, so a busy thread sets its timer about once per lease.
  void GuardMessage(msghdr& message, TimePoint deadline) {
    pending_message_ = &message;
    if (expiry_.load() <= deadline) return;
    expiry_ = deadline;
    const itimerspec setting{.it_value = ToTimespec(deadline.time_since_epoch())};
    LOCALEMIX_CHECK(timer_settime(timer_, TIMER_ABSTIME, &setting, nullptr) == 0);
  }

  void ReleaseMessage() { pending_message_ = nullptr; }

 private:
  static void HandleExpiry(int /*signal_number*/, siginfo_t* signal, void* /*context*/) {
    if (signal->si_code != SI_TIMER) return;
    auto& timer = *static_cast<CancellationTimer*>(signal->si_value.sival_ptr);
    timer.expiry_ = kDistantFuture;
    if (msghdr* message = timer.pending_message_) message->msg_namelen = kInvalidAddressSize;
  }

  timer_t timer_{};
  std::atomic<TimePoint> expiry_ = kDistantFuture;
  std::atomic<msghdr*> pending_message_ = nullptr;
};

}  // namespace

int SendMessagesBefore(int socket, std::span<mmsghdr> messages, TimePoint deadline) {
  thread_local CancellationTimer timer;
  msghdr& first_message = messages.front().msg_hdr;
  timer.GuardMessage(first_message, deadline);
  const int result =
      ReadClock() < deadline ? sendmmsg(socket, messages.data(), messages.size(), 0) : 0;
  timer.ReleaseMessage();
  return result < 0 && first_message.msg_namelen == kInvalidAddressSize ? 0 : result;
}

}  // namespace localemix
