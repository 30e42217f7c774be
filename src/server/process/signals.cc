#include "server/process/signals.h"

#include <csignal>

#include "net/clock.h"

namespace localemix {
namespace {

sigset_t GetControlSignals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : {SIGTERM, SIGINT, SIGHUP}) sigaddset(&signals, signal_number);
  return signals;
}

}  // namespace

void BlockControlSignals() {
  const sigset_t signals = GetControlSignals();
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  std::signal(SIGPIPE, SIG_IGN);
}

ControlSignal WaitForControlSignal(Duration timeout) {
  const sigset_t signals = GetControlSignals();
  const timespec limit = ToTimespec(timeout);
  const int signal_number = sigtimedwait(&signals, nullptr, &limit);
  if (signal_number < 0) return ControlSignal::kNone;
  return signal_number == SIGHUP ? ControlSignal::kReload : ControlSignal::kTerminate;
}

}  // namespace localemix
