# Tuning the rebuilt data plane

## Problem

With the batch codec and one state machine for each core, `world` carried about 630 players for each core. The goal was 1,120,
four times the 280 of 07f085e. All figures are measured on virtual machines of 8 AMD EPYC cores, on busy hosts.

Microseconds for each player-second, from `perf record`. `world` is the mean of three seeds with 3,000 Opus players on 12 mixers
and two hosts, with the listeners' prefetch below. `rooms` is one run of 20 x 10 before any change.

| Part | `world` | `rooms` |
|---|---|---|
| Kernel, with the receivers' stack on loopback | 550 | 326 |
| Engine: jitter buffers, scenes, mixing | 227 | 127 |
| Clients' packets, leases, plans, and what no other row has | 218 | 106 |
| Encoder | 122 | 147 |
| Decoder | 114 | 68 |
| Peer links and routing | 114 | 15 |
| `malloc` and the other libraries | 86 | 38 |
| libsodium | 69 | 26 |
| Completeness | 42 | 31 |
| Total | 1,542 | 884 |

No function has over 2%. The hottest instructions follow single loads, such as the slot of a hash table, and none has 1%.

## Method

The speed of a host drifts by 25% within a minute, which hides any small gain in alternating runs. So the variants ran at the same time
on one host. Identical programs then differed by up to 2% in `world`, and by 2 to 7% in `rooms`.

## Options

Each cell has the change in players for each core, in percent, for each run. `world` has 800 players on four sites, for 10 s.
`rooms` is 4 x 50, or 20 x 10 in the two rows with four runs.

| Change | `world` | `rooms` | Result |
|---|---|---|---|
| Prefetch a listener and its attachment during the previous mix | +2.4, +5.0, +3.2 | +4.9, +4.2, +4.3 | Kept |
| Prefetch the speakers of released and offered frames | +0.5, +0.1, +1.2, +2.1 | -2.0, -0.1, +1.2, +0.4 | Kept, although within the noise |
| Prefetch the records and samples of a small scene | +0.2, +1.1, +0.3, -0.6 | -1.2, -4.1, +1.8, +1.0 | Removed. It is commit 6380f98 |
| Read once in a slot instead of twice | +5.5, +6.1, +5.0 | +9.5, +9.5, +7.3 | Kept only while no frame leaves the core. In `world` it missed 0.3 to 0.7 points more pairs |
| Wake only every 5 ms | | +19, +21, +18 | Rejected: mixes leave late |
| Only every 10 ms | | +29, +36, +29 | Rejected |
| Stagger mixes from 128 in a slot, instead of 48 | | +4.0, +2.6, +1.7 | Rejected: the last mix would wait about 1 ms longer |
| No 10 ms mixes in advance | +5.7, +5.3, +6.0 | | Rejected: the marginal overhead rose by 5 to 9 ms |
| Link-time optimization of the mixer's libraries | +1.5, +2.7, +1.6 | +0.1, -0.5, -0.3 | Rejected: too little for the slower links |
| mimalloc | +0.7, -0.1 | +0.1, -0.3 | Rejected |
| `glibc.malloc.hugetlb=1` | -2.5, 0.0 | -0.8, -0.6 | Rejected |

We had expected most from huge pages, the allocator and inlining, because the profile is flat. We had also guessed 12 us for a wake-up.
The fourth row puts it near 40, and little of that shows in the scheduler, so most is probably cache misses afterwards.

## What remains

`world` with 3,000 players has 626, 633 and 628 players for each core. With 1,000 players on four sites, alternating runs gave 1,004, 806 and 735
against 405, 442 and 355 for 07f085e; the last two had 9 and 14% of steal time. So the gain is 1.8 to 2.5, not 4.

A player causes 65 datagrams from the mixers and 43 to them in each second. The kernel and the cipher alone take 620 of the 890 us that
the goal allows. Reaching it needs fewer packets or [AF_XDP](packet-system-calls.md), and each listener's and speaker's state in flat arrays.
Standbys and second uplinks cause 21 of those datagrams, and we did not try to thin them.
