#pragma once

// The only code that depends on the processor: x86-64 or AArch64.

#include <sys/socket.h>

#include <cstdint>

namespace localemix {

// Reads the processor's constant-rate counter, after all earlier instructions and before all later.
uint64_t ReadTickCounter();

struct TickWindow {
  uint64_t start = 0;
  uint64_t length = 0;
};

// Calls sendmmsg if the counter is inside `window`. The comparison and the system call instruction
// form a restartable sequence (rseq): the kernel aborts it if the thread is descheduled or handles
// a signal in between.
//
// Returns the number of messages sent, a negated errno value, or 0 if no call was made. It has C
// linkage so that a test can wrap it.
extern "C" int SendMessagesInWindow(int socket, mmsghdr* messages, unsigned count,
                                    TickWindow window);

}  // namespace localemix
