# Older overload reports, run again

Model-run reviews had collected these from earlier runs.

| ID | Runs | State |
|---|---|---|
| K38, disclosed speakers | None in over 20 real runs of starved mixers, which delivered 0.4 to 82%, nor in the throttled simulations | Not reproduced. By reading, a manifest part or mix that the load generator drops gives that verdict falsely, and the original run dropped 670,165 datagrams. A manifest can still precede a mix that expires, but only load tests' tokens get manifests |
| K19, omissions without a notice | None in the same runs. Its own workload, on one mixer, had no loss | Not reproduced. Starved mixers still exceed `covered_share` in some runs |
| Refusals "beyond 0 m" | Not run again | [Fixed before](refusal-ties.md), except for the checker's false alarm on an exact tie |
| K86, K87, tolerant tests | `ClusterRecoversFromAMassJoin`, `TeleportsActInTimeWhileAHostIsShortOfCpu`, `JoinsReachDistantMixersWhileTheNearOnesAreFull` and `NoFrameIsLostOnceTheShortageHasEnded` now fail on any violation. The first needs 99.9% delivered instead of 90 | Fixed; they hid no failure. The first keeps its cost scale of 27 |
| K53, failovers to an idle mixer | Three simulated kills that moved 156 to 211 listeners, at cost scales of 8 and 10 with 16 threads, had no violation | Not reproduced with the [lower calibrated capacity](cheer-capacity.md). The run of 40,000 was not repeated |
| K54, `plaza-teleport` of 80 at a cost scale of 25 | Seed 771303 lost 0.1 to 1.4% in three builds, and passed in a fourth. Wake-ups alone keep cores with one listener over 90% busy | Open, with no fix tried. It has no test, because no seed failed dependably |
| K68, a restarted mixer's low measured capacity | None | Open, without an attempt or a test |
