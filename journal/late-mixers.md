# Late mixers, and spreading against packing

## Problem

With 40,000 players on 120 hosts, 61 mixers had under 20 listeners, while a host that lost over a quarter of its CPU time kept 731.
Placement knew a mixer's capacity, but not whether it ran on time.

## Lateness

Each core measures the share of the time in which its work is over 10 ms overdue. From 1% on, that decides the p99 of its pairs.

| Option | Verdict |
|---|---|
| Lower the mixer's capacity | Rejected on paper. It lowers the site's too, and a late mixer nearby is better than an ocean |
| Empty a late mixer | Rejected on paper. If its load is the cause, the successor becomes late in turn |
| Lower the share that packing uses while the mixer is late, raise it slowly otherwise, and only while the others of the site keep their headroom | Chosen |

The first version called a mixer late above 1%, and twice the lowest lateness of its site. With 30,000 players on 36 virtual hosts, it had 32,600 handovers
against 20,000 for 0.3.0, and lease changes cost 10.7 points of misses against 4.4 (measured, one invalid run each, with other changes in the new version too).
The best of a site is an empty mixer, which is punctual on any host, so loaded mixers were emptied in turn.

A mixer now counts as late after 5 s above 3%, and four times the median of all mixers with at least half of its listeners. The others are filled to 65% instead of 80%.
Only `PackingTest` shows that this empties one slow host.

## Spreading

Packing fills a mixer to `kMinTargetFill` before it uses the next. Simulated with `--cpu-delay`, 3,000 players, 36 mixers of two threads and 15 s. One run each.

| Scenario, seed | Fill | Pairs missed (%) | Handovers | Datagrams of a player in each second | Players per core |
|---|---|---|---|---|---|
| `city-loss`, 7701 | 0.5 | 2.80 | 883 | 174 | 544 |
| | 0.1 | 2.44 | 495 | 189 | 541 |
| `city-loss`, 7702 | 0.5 | 2.65 | 952 | 188 | 500 |
| | 0.25 | 2.57 | 517 | 195 | 503 |
| | 0.1 | 2.67 | 493 | 209 | 490 |
| `world`, 7703 | 0.5 | 1.58 | 176 | 190 | 461 |
| | 0.25 | 1.41 | 207 | 201 | 463 |
| | 0.1 | 1.37 | 293 | 214 | 452 |

