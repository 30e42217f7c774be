# Mix length and phase

## Problem

A frame waits up to one mix length for its listener's next mix. With 20 ms mixes that wait decides
whether pairs with routes of 100-120 ms meet the budget. Shorter mixes cost more: at equal bitrate,
encoding takes 15% longer at 10 ms and 37% at 5 ms, and there are two or four times the packets.

## Options

Simulated: `localemix-loadtest --simulate --players 1200 --seconds 60 --seed 2 --mixers-per-site 1`,
with a measured latency matrix. `pair_miss_limit_percent` is 1.68. Each row changes one thing.

| Policy | `pair_miss_percent` | At 110 ms | `marginal_overhead_p99_ms` | Mixes (millions) |
|---|---|---|---|---|
| Always 20 ms | 2.36 | 6.81 | 47.5 | 1.53 |
| 10 ms for marginal pairs, never 5 ms | 1.66 | 3.98 | 39.25 | 2.47 |
| **Also 5 ms for a feasible pair at risk, up to 8 voices** | 1.48 | 3.66 | 39.25 | 2.57 |
| 5 ms for every pair at risk | 1.46 | 3.44 | 40.0 | 3.61 |
| As chosen, but held for 3 s instead of 30 s | 1.44 | 3.95 | 40.25 | 2.22 |

- Unrestricted 5 ms mixes cost 40% more packets for almost nothing, because in a town nearly every
  listener has some pair at risk, and each such pair has little weight.
- The long hold was meant to lower the main figure, since the first two frames of a spurt meet the
  old length. It does not. It stays because it helps at 110 ms and keeps the marginal overhead within
  40 ms, at 16% more mixes.
- Rejected: keeping 20 ms mixes for a listener whose only speaker is marginal and exactly aligned. On
  seeds 2, 3 and 4 it saved 4-5% of the mixes and added 0.05 to `pair_miss_percent` each time.

## Phase

A listener who comes out of silence can start its mixes anywhere. Starting exactly at the speaker's due
slot gives no wait, but then any growth of that speaker's delay costs a whole mix. So only listeners
with a marginal pair align exactly, and the others start 5 ms later. One frame can wake a thousand
listeners in a plaza, so a slot that already has more than its share passes them to the next one.
