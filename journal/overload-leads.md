# Older overload reports, run again

Model-run reviews had collected these from earlier runs.

| ID | Runs | State |
|---|---|---|
| K38, disclosed speakers | None in over 20 real runs of starved mixers, which delivered 0.4 to 82%, nor in the throttled simulations | Not reproduced. By reading, a manifest part or mix that the load generator drops gives that verdict falsely, and the original run dropped 670,165 datagrams. A manifest can still precede a mix that expires, but only load tests' tokens get manifests |
| K19, omissions without a notice | None in the same runs. Its own workload, on one mixer, had no loss | Not reproduced. Starved mixers still exceed `covered_share` in some runs |
| Refusals "beyond 0 m" | Two more real runs of `plaza-point` on one starved core, both invalid, had 236 and 384 `refused_among_nearest` | The mixer's bug was [fixed before](refusal-ties.md). The checker still rejects any refusal on an exact tie, which a valid simulated run reproduces (same file) |
| K86, K87, tolerant tests | `ClusterRecoversFromAMassJoin`, `TeleportsActInTimeWhileAHostIsShortOfCpu`, `JoinsReachDistantMixersWhileTheNearOnesAreFull` and `NoFrameIsLostOnceTheShortageHasEnded` now fail on any violation. The first needs 99.9% delivered instead of 90 | Fixed; they hid no failure. The first keeps its cost scale of 27 |
| K53, failovers to an idle mixer | Three simulated kills that moved 156 to 211 listeners, at cost scales of 8 and 10 with 16 threads, had no violation | Not reproduced with the [lower calibrated capacity](cheer-capacity.md). The run of 40,000 was not repeated |
| K54, faults on busy mixers | 16 drawn schedules from seed 771300, with 250 players on 5 mixers at a cost scale of 6, had no `excess_loss` or `pair_gap`, before and after the fixes of K68 | Not reproduced. Three, then two, had `join_refused_without_load`, not traced |
| K54, `plaza-teleport` of 80 at a cost scale of 25 | Seeds 771303 and 771304 lose 0.7 and 1.0% on 24 mixers. In the second, a mixer is saturated with at most 9 listeners | Open. It is [a crowd across mixers that lack the CPU time](cheer-capacity.md), and has that test |
| K68, a restarted mixer's low capacity, and moves back and forth | Reproduced | Fixed: [returns](returns-to-restarted-mixers.md), [placement](oscillating-placement.md) |
| K10, K51, late frames on starved mixers | Four real cheers that lost 27 to 87%, all invalid, and four simulated ones at 1 to 8% of the CPU time had no `old_frame`. One real run had 105 `wrong_estimate` | Open, after [earlier attempts](send-time-stamps.md). [A standing queue](failover-storm.md) reproduces both in virtual time |
