# The mixer's system calls, wake-ups and thread pool

All figures are measured on a 32-core AMD EPYC virtual machine that other builds shared, so small
differences mean nothing.

## Sending

`network_benchmark`, on loopback, which includes the receiver's share of the kernel's work.
Microseconds per datagram of 200 bytes, as the median of three runs, measured twice:

| Method | Batch of 4 | Batch of 32 |
|---|---|---|
| `sendmsg` | 5.4, 4.9 | 5.1, 5.2 |
| `sendmmsg` | 5.2, 5.2 | 4.9, 4.6 |
| `UdpSink`: `sendmmsg` with the copy and the deadline check | 5.3, 5.3 | 5.3, 4.9 |
| io_uring | 5.6, 5.3 | 5.5, 5.4 |
| GSO, all to one receiver | 2.1, 1.9 | 0.8, 0.7 |

The cost is the network stack, not the system call, so io_uring gains nothing. It may also send after
the call has returned, which defeats the lease deadline. GSO is up to 7 times cheaper, but needs one
destination, and each mix has its own. It now [serves the links between mixers](packet-system-calls.md).
`sendmmsg` stays.

## Wake-ups

In `world` with 1,000 players, Opus and 24 mixers, a mixer with 33 listeners woke about 1,400 times a
second. A profile of all mixers, around the start of speech, had 60% of its samples in the kernel: 28%
in the scheduler, 16% in `sendmmsg`, 7% in `recvmmsg` and 0.06% in the deadline timer. So fewer wake-ups
looked like the largest gain. Alternating runs of 6 s, by seed:

| Coalescing interval | `mixer_cores` | `overhead_p99_ms` |
|---|---|---|
| 1 ms | invalid run, 5.72, 5.55 | invalid run, 50.8, 48.3 |
| 1.25 ms: two reads in each slot | 5.76, 5.69, 5.97 | 61.5, 50.3, 48.8 |
| 2.5 ms: one read in each slot | 5.40, 5.39, not finished | 51.5, 50.3, not finished |

That guess was mostly wrong: 1.25 ms gains nothing, and 2.5 ms about 5%, while it may hold a frame
1.5 ms longer at each forwarding hop. The interval stays at 1 ms. The delay figures are too noisy to
show that cost. The state machine's timers are not coalesced, and their share was not measured.

## Thread pool

Workers sleep on semaphores and wake each other along a tree. Tasks of about 135 us, three runs each,
with about two thirds of the machine idle:

| Tasks in a section | 1 worker | 16 workers | Speed-up of the medians | Extra CPU time |
|---|---|---|---|---|
| 400, a saturated mixer | 53.5, 54.9, 56.0 ms | 3.97, 4.15, 4.45 ms | 13.3 | 4% |
| 40 | 5.33, 5.42, 5.42 ms | 0.84, 0.95, 0.95 ms | 5.7 | 16% |

Spinning would shorten small sections, but a lightly loaded mixer would pay for it on every core, so it
was tried and removed (see plaza-overload.md). The first measurements showed a speed-up of only 3.9, which looked like a fault in the
tree. It was the machine: 16 independent processes got 2.9 cores between them.
