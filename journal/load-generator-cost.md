# The load generator's cost in a crowd

Bots wait for memory more than they compute. Simulated `plaza` with 800 players, all checked, for 12 s at one site,
in seconds of CPU time, one run each:

| Part | Before | After | Change |
|---|---|---|---|
| Finding and updating pairs | 13.2 | About 5 | Pairs are contiguous and prefetched |
| Locating speakers | 4.2 | Under 0.3 | Each pair caches its speaker's current leg |
| Reading manifests | 5.2 | 3.8 | The list is reserved, and the decoder inlined |
| The client's speaker table | 2.7 | About 1 | Open addressing instead of `std::unordered_map` |
| Whole run | 63 | 43 | |

Rejected: prefetching each client and its links at the start of its step. In `world` with 3,000 players it saved
about 3% of the run's time, and needed a function in the client only for bots. Huge pages changed less than the noise.

A manifest takes a packet for every 75 voices. Up to 2,000 players every listener is checked, so manifests remain
the largest cost of a plaza of that size, for mixers and bots.

## From 750 to 1,500 players per core

Measured on an 8-core virtual machine: `world`, 1,000 Opus players, all checked, four sites. Figures are the bot threads'
microseconds per player-second from `perf record -a`, one run each, without about 60 in libc and the clock.

| Step, each on top of the last kept one | Our code | Kernel | libsodium | Lateness p99 (ms) | Mixers' players per core |
|---|---|---|---|---|---|
| 07f085e, 4 bot threads | 596 | 432 | 164 | 0.8 | 377 |
| Huge pages (rejected again) | 583 | 451 | 157 | 1.2 | 366 |
| 2 threads | 588 | 348 | 141 | 1.0 | 355 |
| Bots pinned, servers anywhere | 493 | 359 | 139 | 0.8 | 373 |
| Servers kept off those cores | 394 | 314 | 115 | 0.4 | 393 |
| Several events in a visit; steps of 250 us, not 150 | 294 | 296 | 128 | 0.3 | 386 |
| 1 thread | 311 | 284 | 141 | 2.3 | 380 |
| Prefetching, the listener's cached motion, and AES-GCM | 251 | 327 | 51 | 0.3 | 380 |

The last three rows are on a later mixer and client than the others. With one thread, 07f085e collapsed.

Three alternating runs at the default thread counts cost 1,362, 1,359 and 1,352 us at 07f085e, and 756, 741 and 686 us with all
steps and fewer client packets. Those threads have only 500 bots each, so their wake-ups weigh more. `rooms` with 1,200 bots on
each of three threads cost 612 us and was valid. `world` with 1,500 on one thread cost 621 us, but at 93% of its core the
thread fell behind, and the run was invalid. So was `world` on 12 sites with 1,200 on each of two threads, beside saturated mixers.

In `city-loss` with 1,950 players on 12 sites, groups ordered by site took 72 and 55% of their cores. Balanced groups took 67 and
64%, and lateness fell from 1.5 to 0.5 ms at p99.

- We guessed TLB misses. The cost was caches that a mixer or a migration had emptied.
- A bot was touched about 190 times a second: to tap each packet, to deliver it, to record its emission, and for timers.
  Its shortest link delay is lookahead, as in a conservative parallel simulation, so `BotGroup` lets it lag and run ahead by
  that much. Downlinks got their own random stream, so that the result does not depend on the visits.
- `rooms` has no link delay, so only prefetching and the cached motion help: our code fell from 519 to 341, and a thread
  with 1,000 bots from 25 ms of lateness to 0.7. So the prefetch that was rejected above is now in.
- Not built: GSO for uplinks, since a step has about ten packets for several mixers, cores and sizes. Longer steps would
  add jitter to the delays under test.

In `plaza-teleport` with 700 players on two threads, first touches of memory took a third of the bots' time, and the run
was invalid. The reserve had a limit of 256 MiB a thread. It now follows the trace's pairs.

## Many hosts

These changes come from reading the code. They were tested on a few hosts' processes on one machine only.

- A host could send a bundle every 250 us to each near host: by our estimate 77,000 packets a second among 150 hosts.
  The tunnel now sends the most overdue first, within a limit. Repeat requests had no limit at all.
- Each bot group held a player next to its site, so every group's bundles were urgent. Groups are now ordered by delay.
- All packets for one mixer passed one relay thread, which 5,800 listeners would saturate.
- Every host counts each player's neighbors, and located both players in the trace for each pair.
