#pragma once

#include <sys/socket.h>

#include <span>

#include "base/time.h"

namespace localemix {

// Calls sendmmsg, but only before `deadline`, even if this thread is stopped, frozen or preempted
// between reading the clock and entering the kernel. That covers only the first message: the kernel
// can deschedule the thread after each.
//
// Returns the number of messages sent; a negated errno value if the kernel refused the first; or 0
// if the call was cancelled, which may also happen before `deadline`. After 0, rebuild `messages`
// and try again.
int SendMessagesBefore(int socket, std::span<mmsghdr> messages, TimePoint deadline);

}  // namespace localemix
