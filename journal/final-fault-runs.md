# Long fault runs and sweeps of 0.3.0

[Performance](../docs/performance.md#random-faults) has the commands. Builds and other tests used the host's other cores.

| Seed (measured) | Commit | Cores | Valid | Violations |
|---|---|---|---|---|
| 870101 | 72a2281 | 3 | Yes | 1 `gap_over_2s`, 1 `out_of_range`, 548 `pair_gap`, `excess_loss`, 3 `unjustified_notice` |
| 870102 | 72a2281 | 3 | Yes | 91 `gap_over_2s`, 1 `out_of_range`, 509 `pair_gap`, `excess_loss`, 7 `unjustified_notice` |
| 870103 | 72a2281 | 3 | No | 615 `gap_over_2s`, 1,291 `pair_gap`, and 25 others |
| 870104 | 52ca2d57 | 8 | Yes | None |
| 870105 | 423df610 | 8 | Yes | 1 `unjustified_notice` |

On 3 cores, mixers waited for a core longer than they ran. Both `out_of_range` mixes left 201 to 203 ms after a teleport. In the one long gap whose logs were read,
mixers had restarted while etcd had no quorum. The other violations were not traced.

**Under ASan and UBSan** (K26): 30 players, 3 sites, 10 minutes, seed 870106. No log has a sanitizer's report. The run had 62 `gap_over_2s` of up to 15 s,
618 `unexplained_omission`, 86 `pair_gap`, `excess_loss` and 13 `unjustified_notice`. The printed omissions are from a join of 5 s, and from the end of 15 s in which no player was connected. They were not traced.

**Simulated, on 423df610.** Of about 40,000 seeds, 69 had a `limit_` gap, 8 another gap, 29 `covered_share`, 10 a `pair_gap`, 7 `join_refused_without_load`,
and one each `excess_loss`, `physics`, `wrong_estimate` and `out_of_order`. None was traced. The last is:

    seed 900002979: out_of_order/frame=1
    out_of_order: listener 12: the mix of 10279.937 ms under token 1 holds part 2 of speaker 22's frame of 9917.112 ms, after part 2 of the frame of 9917.112 ms

[Another entry](queue-or-route.md#the-repeated-frame-of-seed-900002979) traces that one.

19,200 seeds of 72a2281 had one `unexplained_omission`, which ad2f656c fixed.
