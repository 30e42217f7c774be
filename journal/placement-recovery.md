# Recovery within 5 s

## Problem

After a crowd teleports or a link's delay changes, misses must be back at their steady level within 5 s.
Only the solver's reaction had been tested. `pair_miss_percent_by_second` and
`tests/simulator/placement_recovery_test.cc` measure the whole chain. All figures are simulated.

| Case | At first | Cause | Change |
|---|---|---|---|
| Two links between sites slow down by 60 ms (1,500 players) | 3 s | | |
| Every link of Frankfurt slows down by 40 ms (1,500 players) | 6 s | The round trip is the minimum of 1 to 2 s. The report waits for its turn, and the handover 1 s for silence | A slower route counts after 400 ms, is reported at once, and waits 300 ms. Together: 4.5 s |
| The same | 4.5 s | A new cohort dwells for 2 s, like a traveller | Only a listener who has changed its locale dwells: 3 s |
| A link to an unused site speeds up (the test) | 7 s | A probe every 2.5 to 5 s | Every 2.1 to 2.8 s: 4.9 probes a second for each client instead of 3.2 |
| Talkers teleport to a listener (the test) | Over 9 s | Only the one who teleports hurries; the others wait 10 s for silence | 2 s while a feasible pair is over budget |

## Failed

- Hurrying whenever the client reported any speaker over budget. Most of those are infeasible, so handovers
  interrupted timely speech, and misses caused by lease changes rose from 0.04 to 0.21 (3,000 players, seed 1).
  With the mixer's own test for a feasible pair they are 0.15, while those caused by the site fall from 1.70 to
  1.57. So faster recovery neither gains nor costs much in a steady world.
- A test with 120 random players. `deadline` and `nearest-routed` differed by less than the noise. The tests
  now use a matrix on which the steady level is exactly 0.

## Side effects

Faster reactions open attachments while a delay is still changing. In random fault seed 23064, a first clock
exchange straddled the change, and positions were dated 94 ms off. I first blamed the faster round trip
estimate, wrongly. The trace also showed a wait for one step of the offset confirming another step.
