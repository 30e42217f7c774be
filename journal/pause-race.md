# A pause between the lease check and the send

**Problem.** A mixer reads its clock, finds the lease valid, and is stopped before `sendmmsg`. When it
resumes, the batch leaves although another mixer holds the lease by then.

| Option | Result |
|---|---|
| Only read the clock before the call | Measured: 754 stale datagrams in 200 SIGSTOP trials with four threads |
| A SIGCONT handler that invalidates the batches | Not built. The kernel runs the handler on one thread, while the other workers resume at the same time. The cgroup freezer and preemption send no SIGCONT at all |
| A timer for each sending thread, at the batch's earliest deadline | Measured: 0 in the same trials. Chosen |

The trials (`net_test --gtest_filter='PauseTest.*'`) widen the window to 200 us, so that nearly every
stop lands in it. The test keeps the first row as a control.

The timer's signal is directed at its thread, so it is handled before that thread's next instruction,
whatever paused it. That makes a SIGCONT handler redundant. The handler only makes the first message
invalid; `sendmmsg` then fails, and the sink filters its batch again, so that valid datagrams are not
lost. An earlier expiry is never moved, so the timer is set about once per lease instead of once per call.

**What remains.** A thread that is preempted inside the system call, or a frozen virtual machine. The
sink stops 2 ms before each deadline, and the client drops old fencing tokens.

**Open: a late timer.** With twelve copies running at once in a busy virtual machine, 11 of 264 runs
of 200 trials let one stale datagram out. I suspected late loopback delivery, but the three kernel
timestamps that I read were after SIGCONT, which came 3-5 ms after the deadline. The likely cause is a
stalled virtual CPU that holds the timer while the thread resumes on another. With a wait for each CPU's
timers before SIGCONT, which also lengthens the pause, 0 of 89 runs failed. A restartable sequence that
ends at the system call would not depend on a timer. It is not built.

**What failed.** The first trial run aborted: POSIX timers do not survive `fork`, but the thread-local
handle did. The servers never send after a fork, and the header now says so.
