# Dating of `late` notices

[Watermarks](completeness.md) have since replaced this mechanism.

A `late` notice names frames by capture time, which passes three clock offsets: speaker to ingress, ingress to holder,
and holder to listener. A total error above 9 ms misses the lost frame, and one above 11 ms covers a played one. That was
the largest class of failures in random schedules (4 of 7), and two of four 30-minute real runs had it.

Random schedules hit it once in 5,000 seeds, so I wrote two schedules that provoke it. Both use `--simulate --players 60
--seconds 10 --settle-seconds 3 --sites London,Frankfurt,Washington,Tokyo,Sydney --faults FILE`, and heal everything at 9 s.

- **Jitter:** `reorder` of 50 ms on Frankfurt and Washington from 1 s, and London killed at 4 s.
- **Delay:** London killed at 1 s, restarted at 1.1 s, and delayed by 35 ms from 1.15 to 2.65 s and by 40 ms from 4.3 to 4.6 s.
  Frankfurt isolated at 2 s, and Washington killed at 4 s.

| Change, each added to the previous | Jitter | Delay |
|---|---|---|
| Before | 31 of 200 seeds fail | 20 of 200 |
| After a failover to a jittery mixer, the edges of a loss are `incomplete`. Loss queries wait for the link's clock | 5 of 150 | |
| Notices wait after any step of the offset, and so do those for mixes that the client drops | 22 of 500 | |
| A link that has not converged keeps its offset when the samples get worse | 7 of 500 | |
| `CaptureClock` no longer accepts an error of 25 ms in a speaker's first frames | 5 of 700 | 24 of 200 |
| Only varying round trips, not one step, excuse a large early correction | 7 of 700 | 21 of 200 |
| Spurt records have no vote in `CaptureClock` | | 1 of 300 |

The first row includes the new standby selection. Waiting alone gained nothing, because the estimate was still getting worse
meanwhile. I expected the step rule to fix the second schedule, but it fixed only the seed that suggested it (741159). The cause
there was a single record, received on a new link, that outvoted the first frame 700 ms later.

Keeping an early offset had a cost: a second exchange that straddled a route change replaced a good first one, and then stayed
(822686). A steady exchange that agrees with the first one now restores it.

What remains is the error of the estimates themselves. Under 50 ms of jitter, or with asymmetric routes, no exchange of
timestamps is always right to 9 ms.

## Rejected

- Naming frames by sequence would be exact. But a game cannot use a sequence, and the load test would then no longer check
  the times that a game does get.
- Reporting every loss under jitter as `incomplete` would be wrong for a player whose access link always has jitter.
