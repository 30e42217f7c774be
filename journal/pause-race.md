# A pause between the lease check and the send

**Problem.** A mixer reads its clock, finds the lease valid, and is stopped before `sendmmsg`. When it
resumes, the batch leaves although another mixer holds the lease by then.

| Option | Result |
|---|---|
| Only read the clock before the call | Measured: 754 stale datagrams in 200 SIGSTOP trials with four threads |
| A SIGCONT handler that invalidates the batches, or redirects the interrupted context | Not built. The kernel runs the handler on one thread, while the other workers resume at the same time. The cgroup freezer and preemption send no SIGCONT at all |
| A timer signal for each sending thread, whose handler invalidates the first message | Measured: 0 in the same trials. Used at first, but it depends on the timer being punctual |
| `SO_TXTIME`, or an eBPF filter | Not built. Either would cover the system call too, but needs privileges, and the first a queueing discipline on each interface |
| Compare the processor's tick counter in a restartable sequence (rseq) that ends with the system call instruction | Chosen |

The trials (`net_test --gtest_filter='PauseTest.*'`) widen the window to 200 us, so that nearly every
stop lands in it. The test keeps the first row as a control.

**The late timer.** With twelve copies running at once in a busy virtual machine, 11 of 264 runs of 200
trials let one stale datagram out. I suspected late loopback delivery, but the three kernel timestamps
that I read were after SIGCONT, which came 3-5 ms after the deadline. The likely cause is a stalled
virtual CPU that holds the timer while the thread resumes on another. With a wait for each CPU's timers
before SIGCONT, which also lengthens the pause, 0 of 89 runs failed.

**The restartable sequence** involves no other CPU. A pause before it shows in the counter, and a pause
inside it makes the kernel jump to the abort label. It cannot call `clock_gettime`, so the deadline becomes
a number of ticks, at a rate measured as a lower bound. Measured on x86-64 at a load average of 58-79
on 24 cores, with the variants run alternately three times:

| Stale sends | Timer | Counter without rseq | Counter with rseq |
|---|---|---|---|
| The SIGSTOP test, twelve copies at once, 144,000 trials | 0 | | 0 |
| A loop of sends with 100 us deadlines, resumed 1 us after the deadline | 0 in 106,225 stops | 62 in 91,105 | 0 in 91,896 |
| The single-step test, which pauses after each of 56 instructions | | At 8 instructions | At none |

So the timer did not fail under this load, and its cause remains an inference. The evidence for the
sequence is the single-step test, and the middle column as its control.

**Preemption inside a batch (part of K12, fixed).** A model-run [load test of 120 starved mixers](failover-storm.md) had `duplicate_emitter`, with the clause `stale_token`.
The sequence guarded only the entry into `sendmmsg`, and the kernel's loop calls `cond_resched` after each message. So on any busy host, the rest of a batch could leave
after its leases had ended. That needs no frozen host, and it was not "one late packet".

A build that timed each call had 9 such violations in one run. All 8 examples in its report left within 0.1 ms of the end of a call that had 6 to 27 messages, took 84 to 234 ms
and had one involuntary context switch. The two logs were aligned by one fitted offset. So the load test's timestamps, which I had also suspected, were right.

Now each datagram with a deadline starts a new call. AF_XDP keeps its batches, which do not pass through that loop; it was not measured.
Four senders on one core sent batches of 32 with a deadline of 3 ms, for 3 s, three times in turn (Linux 6.18 with `CONFIG_PREEMPT_NONE`, loopback, a busy host):

| Messages in a call | Stale datagrams, by the kernel's timestamps | Sent | CPU time for each (us) |
|---|---|---|---|
| 32 | 3,353; 2,496; 4,920 | 1,074,528 | 4.43, 4.45, 4.16 |
| 1 | 0; 0; 0 | 785,594 | 4.33, 4.71, 5.22 |

The cost is a system call for each emission. Its effect on players per core was not measured.
Test: `PauseTest.PreemptionBetweenTheMessagesOfABatchLetsNoStaleDatagramOut`, which failed before.

**What remains.**

- A thread that is preempted or throttled *inside* the system call before its first message has left, which a kernel with
  voluntary or full preemption allows, or a frozen virtual machine. Neither
  SIGSTOP nor the cgroup freezer stops a thread there. The sink stops 2 ms before each deadline, so the stall
  must be longer than that. It then equals network delay, and the client drops old fencing tokens.
- Where glibc cannot register rseq, the middle column applies: a window of nine instructions.
- The AArch64 version has run only under user-mode emulation, which has no rseq.
