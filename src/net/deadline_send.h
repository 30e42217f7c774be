#pragma once

#include <sys/socket.h>

#include <span>

#include "base/time.h"

namespace localemix {

// Calls sendmmsg, but only before `deadline`, even if this thread is stopped, frozen or preempted
// between reading the clock and entering the kernel.
//
// Returns the number of messages sent; -1 if the kernel refused the first; or 0 if the call was
// cancelled, which may also happen before `deadline`. After 0, rebuild `messages` and try again.
//
// Reserves the signal SIGRTMIN, which can interrupt later system calls of this thread. A thread
// that has called this must not call it again in a forked child.
int SendMessagesBefore(int socket, std::span<mmsghdr> messages, TimePoint deadline);

}  // namespace localemix
