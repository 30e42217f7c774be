# One overload level

## Problem

A mixer had 14 predicates for overload, each read by other code with its own combination. Two of them reached clients as an invented
backlog: 200 ms meant "fail over", and 25 ms "send less". Each mixer judged itself alone, so in a storm every one of them asked its
listeners to leave for another that was just as slow.

## Decision

`OverloadController` gives one ordered level. Its inputs are the cores' utilization, the growth of their slot lag, the receive queue delay,
link losses, the cost scale, and the peers' levels. The number of speakers enters through each core's `SlotBudget`, which has to react within
40 ms and so stays on the core.

| Old predicate | Now |
|---|---|
| `is_economizing`, `is_cheer_starting` on any core | `kBusy` |
| `IsRefusing`, `IsSaturated`, `needs_shedding`, `is_overloaded` | `kSaturated` |
| `backlog`, `is_link_saturated` | `kBacklogged` |
| `is_unfit` | `kDegraded` |
| `has_collapsed`, a backlog of 100 ms, a forwarding backlog of 300 ms | `kFailing` |

Two rules are new. A queue is a failure only if it does not drain, and the two highest levels need a cluster without a widespread shortage.

## Beside the old predicates

A private build let the old predicates act, and logged both results for every mixer every 100 ms. One run each.

| Run | Samples | Equal | Old `kFailing`: new `kFailing`, `kBacklogged`, `kSaturated` | Other differences |
|---|---|---|---|---|
| Measured: 48 mixers on 3 cores, 350 players, all paused for 300 ms. It collapsed, and was invalid | 14,610 | 14,398 | 114, 23, 188 | One `kDegraded` became `kNormal` |
| Simulated: 24 mixers, 1,000 players, `--cost-scale 6`, the same pause | 6,260 | 6,260 | None | None |
| Simulated: one of 12 mixers keeps 3% of its CPU time | 2,637 | 2,635 | 2, 2, 0 | None |
| Simulated: a cheer of 700 on one thread | 242 | 242 | None | None |

So the level differs where it was meant to: in the storm, 65% of the requests to fail over disappear. The price is that a throttled mixer
asks for failovers 200 ms later. We had expected differences in the simulated pause too, but that run never had a standing queue.

One order cannot say everything. A mixer that is `kFailing` from a queue alone advertises `kBacklogged` to peers and the controller.
Otherwise each such second would remove it from every roster, and send each client a new directory. That was decided on paper.

## A starved host

Measured: 12 mixers on two cores with 450 Opus players, and for 4 s busy loops that leave them 30% of that time, about half of what they need.
One valid run each, except where noted. Each row but the last is on top of the previous one.

| Version | Failovers | Gaps over 2 s | Delivered (%) |
|---|---|---|---|
| The bounded client, and the level as above | 1,385 | 215 | 78.2 |
| Lasting lateness saturates, and ends short mixes (invalid) | 1,392 | 184 | 78.6 |
| A client among saturated mixers waits 400 ms longer | 976 | 105 | 80.1 |
| It also leaves no holder for being late. Chosen | 155 | 1 | 86.9 |
| Both client rules, without the lateness (invalid) | 370 | 96 | 78.8 |

A thread that waits for a core is not busy, so utilization missed this shortage. We first took the second row for proof that lateness was a useless
input. But no client acted on the level then. In the chosen version, the misses fell from 88% to 17% within 2 s after the loops had ended, and to 7% within 4 s, against 1% before.
A repetition with the slow restart below had 192 failovers and 74 gaps, delivered 81.8%, and still missed 15% after 8 s.

## What still collapses

**48 mixers on three cores, paused for 300 ms** (350 players, 80% of the CPU time; one run each). Just under half were saturated at any time, and
shed listeners to the rest. A quarter now counts as widespread, with a hold of 2 s.

| Version | Failovers | Handovers | Lowest summed capacity, of 19,200 | Misses afterwards (%) |
|---|---|---|---|---|
| Over half (invalid) | 560 | 1,793 | 10,500 | 62 to 91 |
| A quarter. This run had collapsed before the pause | 282 | 1,336 | 14,800 | 33 to 79 |
| Also a quota that restarts at 0.2% and doubles every 2 s; two seeds. Removed | 135, 268 | 639, 872 | 14,900 in the first | 62 falling to 11; 39 to 78 |
| The same, but a saturated mixer sheds at once. It had collapsed before the pause | 436 | 1,278 | | 43 to 85 |

None recovers within 10 s. The peer packets stay at twice their earlier rate, and each end of the hold lets 120 to 180 handovers start in a second. The
least quota of 16 moves in 100 ms is no limit for a mixer of seven listeners. The slow restart (commit "Restart moves slowly after a widespread shortage")
delivered 98% instead of 92%, but delayed the shedding in `OverloadTest.ClusterRecoversFromAMassJoin`, which then lost frames. The last row passes that test and showed no gain.
The host's noise was as large as these differences. What doubles the peer packets was not traced.

**A cheer of 600 on 12 mixers with two cores** has 62 failovers instead of 1,128, but delivers 14% and refuses almost nothing. Receiving and forwarding the
voices alone takes both cores, and each is among somebody's nearest. Only refusing voices at their ingress would help, which the promise about the nearest 32 forbids.

## One stall switched a mixer to 20 ms mixes

`SlotBudget` took the higher speed of two windows, so that a stall, which slows only one, would not count. But the window before a stall has
a speed of 1 only on average: half of the time its lag grows by some microseconds. The unit test's lag was exactly constant, so it passed.
The lag must now last for a whole window, unless speakers surge. The second cause was the catching up: after 60 ms of stall at 78% load, three
samples in a row are fully busy. The busy time is now divided by the time that was mixed. `SlotBudgetTest.OneStallKeepsShortMixes` has both.
