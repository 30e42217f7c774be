# Threads of a mixer

These options were compared on paper before any was built.

| Option | For | Against |
|---|---|---|
| A shared-nothing state machine for each core | No serial section | Every worker decodes every speaker near its listeners, and a cheer needs over 3 cores for decoding alone. 1,920 routing endpoints instead of 120 |
| A router thread and workers, joined by queues | Scales furthest | Leases, buffers and the speaker table become concurrent, and the simulator no longer runs the real code |
| One state machine with fork-join sections | Each speaker is decoded once. Deterministic. A stalled worker stops the keepalives | Receiving and forwarding are serial |

We chose the last. The estimate for its serial part was about 1.8 us for each received packet. That was
optimistic: with thousands of attachments each packet misses the cache several times, and work that is
proportional to the crowd must stay off that thread altogether. See [event-loop.md](event-loop.md) and
[plaza-overload.md](plaza-overload.md).

## Fork-join alone was not enough

The state machine's thread also received, decrypted and forwarded, took a share of the encoding, and
waited for the slowest worker in every slot. It saturated at about 1,000 listeners. Worse, at 350 listeners
and 1.3 of 3 cores it reported 80% utilization, so the overload ladder gave up the short mixes.

| Option | Verdict |
|---|---|
| Run the whole engine beside the protocol, joined by queues | On paper only. Workers and the protocol would share each attachment, which needs a lock that a handover then holds while it waits for the engine |
| Make more phases data-parallel | On paper only. Seven barriers in 2.5 ms, each as slow as the most preempted virtual CPU |
| Background jobs that own their data | Chosen. The state machine stamps a packet, and reserves its number. Any thread encodes, encrypts and sends it |

Measured on one 32-core virtual machine, with `--players 3000 --codec opus --seconds 20 --seed 11`. The
hypervisor's steal time, in core-seconds for each run, explains most of the spread. The limit is 1.31%.

| Version | Steal | `pair_miss_percent` | `marginal_overhead_p99_ms` |
|---|---|---|---|
| Fork-join | 72, 96, 147 | 4.97, 3.89, 15.3 | 55, 56, 79 |
| Jobs | 34, 48, 76 | 2.06, 2.26, 3.08 | 46, 46, 50 |
| Jobs, and a ladder that ignores single stalls | 3 | 1.79 | 43 |
| The same, simulated | | 1.26 | 40 |

The first run with jobs had `epoch_regression`: a job sent a packet that cited the old epoch 0.3 ms after
another had cited the new one. The simulator runs jobs at once, and cannot show that.

## One process with 4,000 players

`world` at one site, on 16 threads, needs 8.3 cores at 80% utilization.

| Change | Result |
|---|---|
| Workers read one socket together | A tenth of all time went to its lock. Now a group of sockets, filled at random |
| Merging those sockets strictly by arrival time | A backlog then refills one socket at a time. After a mass join the mixer stayed saturated on 1.3 cores. Removed |
| Prefetching the attachments of 8 datagrams | `ApplyUplink`, `ReceiveUplink`, `SetListenerPose` and `UpdatePosition` fell from 10% of the thread to 4%, prefetching included. Whole runs cannot resolve that |
| The state machine wakes one worker at most, and some poll | Wake-ups fell from 15% of the thread to under 1%, for 5% more CPU time |
| All workers poll | In a plaza the decoding section halved, and utilization did not change |
| Huge pages for the heap | No CPU gain in `world` (12.95 cores against 12.96). First touches stalled the mixer: 89% delivered against 100%, in one pair of runs that also differed in polling and prefetching. Removed |
| `SCHED_FIFO` or `SCHED_RR` | Threads wait less for a core, but 3.41, 3.59, 2.06 and 3.34% missed, with up to 12% more CPU time. Not adopted |

## libopus

Best of 15 timings of one 20 ms frame, in microseconds, on a shared host.

| Build | Encode | Decode |
|---|---|---|
| Debian's 1.3.1 | 24.6 | 18.5 |
| The same, linked statically | 23.5 | 18.1 |
| The development version with AVX2, fast math and approximations | 20.2 | 16.2 |
| That through the custom-mode API, without the Opus layer | 19.3 | |
| Debian's, with voice frames limited to 12 kHz | | 15.5 |

None was adopted. An own build gains a tenth of a mixer's time and forgoes the distribution's security
updates. The last row gains 2%, and would make fullband mixing pointless.
