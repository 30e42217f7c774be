# The cost of the link emulator and the bots

## Problem

Every run at full size was invalid. The bots took 700 to 950 us for each player-second and the emulator 400 to 1,400, as much as the product.
One thread received all that a mixer sent, and one carried a host's whole tunnel. The aim was to halve both costs.

All figures below are measured on a virtual AMD EPYC of 32 cores, while compilers saturated the other cores. The same program varied by 20% between runs.

## The floor

Microseconds on one core, for 100 bytes in batches of 16 on the loopback device, with the receiver's stack. Medians of 3,000 alternating rounds.

| Operation | Cost | Result |
|---|---|---|
| `sendmmsg`; with `IP_PKTINFO`; also with Don't Fragment | 3.65; 3.84; 3.74 | The default needs `IP_PKTINFO` |
| A connected socket | 3.28 | One for each link, and so no batches |
| GSO with two segments | 2.61 | A step has few datagrams of one size for one core of one mixer |
| `AF_PACKET` with `sendmmsg`; with a transmit ring | 2.81; 3.39 | We had expected the ring to be the faster |
| AF_XDP in copy mode | 2.16 | Kept, behind `--xdp` |
| `recvmmsg` | 0.72 | About twice that when another core wrote the buffer |
| One timed sleep | 24 | A thread that steps every 250 us spends a tenth of a core on that alone |

With 43 deliveries and 43 captures for each player-second, the emulator's floor is about 200 us with sockets and 100 with rings, plus the wake-ups.
The last row explains much of the old figures. With 40,000 players, each of 120 hosts had four emulator threads, whose sleeps alone would explain 46 of the 56 cores that we had measured.

A bot executes 1.3 million instructions a second, its join included, for 107 datagrams in 100 steps and 45 visits. The client has about 55% of them, the tap 20% and the checker 5%.
A replay with 75 bots, which fit into the cache, cost 421 us against 478 with 1,500. So our guess that bots mostly wait for memory no longer held, and with the
real client their cost cannot be halved by the load test alone.

## The emulator

| Change | Gain |
|---|---|
| Each relay thread serves a share of the hosts, with its own sockets, bundles and repeats. Classic BPF steers by the destination's host and by the bundle's source | No serial thread, and no lock for each datagram. A mixer's host has two threads instead of four |
| Relays deliver the uplinks, so bots step every 1 ms instead of 250 us | With 1,000 players on one host, bots 0.60-0.76 cores to 0.42-0.45, relays 0.08-0.09 to 0.33-0.39. The sum hardly fell: the sends only moved |
| Delivery through AF_XDP | 60 mixers with 1,000 players: 1.18 cores to 0.95 |
| Capture through packet rings | The same run: 0.95 to 0.88. Two mixers' hosts with 2,400 players: 0.66 and 0.74 to 0.52 and 0.57 |

The mixers' system time in the three runs with 60 mixers was 1.657, 1.652 and 1.653 cores, so neither kind of ring shifts cost to or from the product.

A third of the relays' time in that run is the interrupts that wake idle mixers, about 7 us each. Only coarser deliveries would save them.

Rejected:

- **Steps of 500 us.** They would save 0.05 cores for each thread, and add 0.125 ms to each hop. Rounding to the nearest step has no bias, but delivers early,
  which the product's minimum filters would take for a shorter route.
- **Spinning relays** on pinned cores. That only hides the wake-ups: a saturated thread does not sleep anyway.
- **A veth pair or a TUN device.** The rings work on the loopback device, which needs no routes and leaves no device behind. It has one queue,
  so the threads share one frame area and completion ring.

A datagram now waits for its bundle for a quarter of its remaining delay instead of half, because the hosts' network had taken 15 to 20 ms at p99.
That is reasoned and not measured: the namespaces of one machine have no such delay.

A lost bundle was noticed only when the next one arrived. On a quiet link that takes seconds, and one datagram over 250 ms late makes a run invalid:
[an earlier run](scale.md#with-gateways-for-control-records) had one of 13.8 s, which we did not trace. Two empty bundles now follow the last.

## The bots

A replay feeds one group the downlinks of a simulation with the real cipher. Three alternating runs each, in us for each player-second.

| Change | Workload | Before | After |
|---|---|---|---|
| One list node for each held datagram; prefetching one and two visits ahead; no visit before a far mixer's datagram can arrive; the tap's keys in order of use | `world`, 1,500 bots | 496, 418, 432 | 435, 403, 406 |
| Shared capture times and frame lists; no decoding of crowd updates in the tap | `plaza` of 3,000, 500 bots | 888, 930, 1,138 | 776, 896, 1,025 |

Simulated reports did not change with the first, and the second left the evidence byte for byte the same. In the cheer itself a bot costs 1.1 to 1.6 ms a second.
Its profile is flat: decryption 10%, the checks of contents about 20%, and the client's table of speakers about 15%.

Not built: passing the tap's plaintext to the client, which would save 5% and leave the client's own decryption untested.

The tunnel needs 12 ms of each link's delay, so across hosts a bot is visited more often. Two runs each, with the bounded client:

| Time left for a downlink; for an uplink (ms) | All; 12 (kept across hosts) | 16; 12 | 8; 8 | 0; 3 (about that of one host) |
|---|---|---|---|---|
| Cost | 562, 544 | 481, 479 | 434, 444 | 395, 358 |

We kept the dearest, because the hosts' network decides validity and the bots' hosts have time to spare. A visit prefetches 14 KB, of which 3 are the
client's rarely used tables. Two trees on its receive path became vectors, and the microphone moved out of the bot: 635, 632 and 609 us fell to 598, 595 and 571.
Those ran in pairs on one core at the same time, which cancelled a noise of 20% that alternating runs had not.

## The result

`world` with 2,400 Opus players and `--pin-threads`, on four hosts that are network namespaces: two mixers of three threads, three bot threads and the control plane.
Cores, in three alternating runs with three seeds. The product changed between the two programs, but had 85 to 90 datagrams for each player-second in all runs.

| | Before | With `--xdp` | Also `--relay-threads 1`, one run |
|---|---|---|---|
| Emulator | 1.31, 1.31, 1.36 | 0.69, 0.71, 0.72 | 0.64 |
| Bots | 1.06, 0.97, 1.07 | 0.95, 1.10, 1.06 | 0.98 |

So the emulator's cost is about halved, to 290 us for each player-second, and that of the bots across hosts had not measurably changed before the last 6%.

The goals on one machine are not shown. We had 16 of its cores, which lost about 10% to steal in all but the first of these runs.

| Run | Mixers; emulator; bots (cores) | Result |
|---|---|---|
| 120 mixers, 1,000 players, tagged codec, before the rings | 8.1; 1.9; 0.8 | Invalid: 11.8 ms late at p99 |
| 120 mixers, 1,500 players, tagged codec | 9.2; 1.8; 1.0 | Invalid: three relay threads dropped datagrams. The default is now five |
| `plaza` of 3,000, with one relay thread; of 2,600, with two | 6.0; 0.5; 1.4, and 5.5; 0.6; 1.4 | Both invalid and collapsed, so the bots had less to do than in a served cheer |

## On 55 virtual hosts

`city-loss` with 30,000 players on 36 mixers, and a collapsed run with 60,000, one run each, with `--xdp` and `--pin-threads`. Both were invalid.

| | 30,000 | 60,000 |
|---|---|---|
| Emulator; bots (us for each player-second) | 660; 700 | 550; 670 |
| A mixer's host: relay threads together; the host's own networking and other programs (cores) | 0.48; 0.75 | 0.81; 0.87 |
| A bundle's transit at p99, on the median mixer's host (ms) | 17 | 90 |
| Lateness at p99 (ms) | 13 | Over 100 |

No relay thread was saturated on average, and lateness followed the transit. But that transit ended when a relay read the bundle, so it could not separate the network
from a late thread. It now ends at the kernel's timestamp. The mixers spent 8 to 15% of their time in page faults there, so relays now fault their memory in
at the start, as bots do.

The first run also reported a clock error of 256 ms, inside which the checker counts orderings as indeterminate. The bound was half of the recent round trip, although a
clock that is only slewed cannot move that far during a congestion. It now grows no faster than the possible drift. This was a regression: four runs had 256 to 619 ms, and two with the old emulator 4 to 8.
In the three runs with 30,000 players, the same mixer's host had transits of over 100 ms. We infer that its relay thread fell behind, and that the clock samples, which had had the tunnel's
own thread, now waited with it. The kernel's timestamps take that wait out of a sample. The worst lateness was 363 to 409 ms, against 193 in one run of the old emulator, which had a third relay thread.
With 2.5 s of congestion between two network namespaces, the bound was 1,476 ms before these changes and 4.6 ms after them.

Two later runs on those hosts, with 60,000 and 45,000 players, had bounds of 3.9 and 4.4 ms. Their transit by the kernel's timestamps was 25 and 37 ms at p99, and their lateness 20 and 22.
The emulator took 420 and 480 us for each player-second on the mixers' hosts. So the hosts' network is what keeps these runs invalid: `--probe-hosts` alone measured a round trip of 24 ms at p99 on the median host.

## Steal

Five of our first five runs lost 23 to 53% of their cores to steal, and the old program's runs seemed to lose 1 to 12%. We suspected the longer sleeps. But the old
figure was the mean over all 32 cores. On the run's own cores, alternating runs lost 25 to 47% with the old program and 11 to 40% with the new.
With `--pin-threads` it was 0 to 3%, so that option now works on a single host, where it first put all surplus mixer threads on one core.
