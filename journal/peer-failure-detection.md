# Failure detection between servers

**Problem.** Dormant subscriptions and gateway changes need every mixer to learn of a failure in about
125 ms, and a packet costs about 6 us.

| Option | Heartbeats per mixer and second at 24 / 120 / 600 mixers | Detection |
|---|---|---|
| 40 ms to every peer (calculated) | 575 / 2,975 / 14,975 | 125 ms |
| 40 ms to peers that currently get voice (not built) | Nearly the same at full load, where most peers do | 125 ms, but not before a spurt's first frame |
| A few monitors, then everybody probes (not built) | Constant | One more round trip, up to 300 ms |
| **One monitor per site, which tells its site** | See docs/routing.md: constant | 125 ms plus 0.5 ms |

A verdict per site also suits a dead link, which concerns two sites and nobody else.

## What went wrong

- **Isolation took about 1.3 s.** The unit test cut a site off as a whole. The load test's `isolate`
  also cuts the links inside the site, so no health records arrived and the slow links had to time out
  by themselves. A site now counts as responding only on a packet within the last 125 ms.
- **The standby was replaced just before it was needed**, we guessed: the roster empties 150 ms before
  isolation is declared. Delaying the standby review removed `gap_over_2s` from seed 51 but not from 50.
- **A lossless handover is the wrong tool for evacuation.** It costs several client round trips and a
  warm-up, during which the listener hears no other site. An urgent plan now skips the wait.

`failover_gap_max_ms`, simulated with `--random-faults --players 60 --seconds 12` on five sites:

| Version | Seed 50 | Seed 51 |
|---|---|---|
| First | 2,275 | over 2,000 |
| Standby kept, isolation from recent packets | 1,412 | 1,890 |
| Urgent handover too | 774 | 882 |
