# Baseline

The tag `baseline` is commit `685faf0d6228`: the first on which all of these runs had no violation.

    localemix-loadtest --scenario world --players 2000 --seconds 60 --mixers-per-site 2 \
        --policy min-sum --latency rtt_ms.csv --codec CODEC --seed SEED

Measured on 32 virtual AMD EPYC cores. The two codecs of a seed ran at the same time, which raised
their overhead; the last row ran alone.

| Codec | Seed | Delivered (%) | Pairs missed (%) | Limit (%) | Overhead p99 (ms) | Players per core |
|---|---|---|---|---|---|---|
| Opus | 1 | 99.976 | 45.6 | 2.13 | 103 | 318 |
| Opus | 2 | 99.950 | 46.5 | 1.52 | 56 | 301 |
| Opus | 3 | 99.977 | 38.5 | 2.20 | 49 | 337 |
| Tagged | 1 | 99.979 | 43.1 | 2.12 | 49 | 593 |
| Tagged | 2 | 99.961 | 44.0 | 1.52 | 50 | 576 |
| Tagged | 3 | 99.981 | 37.1 | 2.21 | 48 | 646 |
| Tagged, busiest mixer killed at 20 s | 1 | 99.976 | 43.2 | 1.83 | 47 | 628 |

The longest failover gap after the kill was 942 ms: `min-sum` puts many listeners far from their mixer,
and a lease lasts a round trip.

## What failed on earlier commits

| Violation | Cause |
|---|---|
| `out_of_range` after a teleport | A lost teleport was resent only after 80 ms, and distant mixers trusted the speed limit for frames already buffered |
| `incomplete` for over 2 s after the kill | Several notices about one failure joined up |
| `wrong_samples`, `stale_position` | Errors of the checker. See [checker.md](checker.md) |
| Thousands, of most kinds | We ran three clusters at once on 32 cores. The runs counted as valid, because only the mixers starved |

We expected `min-sum` to miss 23%, as it does in a static world. With movement it misses about 40%: a
locale's best site changes as players pass through, and each change is a handover.

`world` with 3,000 Opus players once missed 16.6%, 4.7% and 7.3% at 5b30d0d, so we compared it with 591bde7 alternately, for 20 s
on seeds 51 to 53. It missed 2.37, 2.97 and 2.05% against 3.05, 2.69 and 2.10%, at 237 to 246 players per core for both.
