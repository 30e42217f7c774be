# A shortage of CPU time on every mixer

Safe overload was built and swept in simulation. Its first CPU-bound run on real processes was far worse than version 0.1.0:

    localemix-loadtest --players 5000 --codec opus --mixers-per-site 1

Twelve mixers of nine threads share 32 virtual cores with the bots. Each row is one measured run of 12 to 25 s, and steal time
varied from 1 to 7%, so only large differences mean anything.

| Version | Delivered (%) | Failovers | Handovers | Violations |
|---|---|---|---|---|
| 0.1.0, two runs | 98.5, 87.7 | 4 in the second | 221 in the second | 13,694 and 48,736, nearly all unjustified notices |
| Safe overload, three runs | 56.8, 61.4, 33.0 | 2,218 to 4,402 | 2,709 to 4,466 | Over 32,000 |
| No polling by workers | 95.1 | 486 | 2,774 | 1,398 |
| Also no shedding, and no failover from a starved mixer | 99.86 | 0 | 3,408 | `excess_loss` |
| Also no early skipping of slots | 99.93 | 0 | 2,508 | `excess_loss` |
| No polling by all workers, and only unfit mixers ask for failovers | 88.9 | 206 | 1,388 | 3,150 |
| That, and both the mixer and placement shed only once the mixer does not keep up. Chosen | 99.98 | 0 | 1,243 | None |

- We blamed mixes that were encoded and then withheld, and built the early skipping of slots for it. A profile then showed that
  a third of the mixers' time went to polling, while 23% of the host was idle. All workers polled once their state machine was
  75% busy, and so preempted other mixers' state machines. The simulator has no model of a shared host, and could not show it.
- Each mixer extrapolates its free capacity from its own load, which is wrong where mixers share cores. So shedding ahead of
  need moved listeners to mixers that then shed them again.
- Early skipping has no measured gain here. It stays because it halves the delay in a simulated shortage of 85%.

Under the same load, a mixer appeared to act on an old epoch. A decision is dated by the start of its poll, and the packets that
cited the previous epoch left 3 to 7 ms later, in that poll. We inferred that from the code, and a mixer now uses a new epoch from the next poll on.
No later run had the violation.
