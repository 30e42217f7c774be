# Measurements for the release, and the sizing advice

## Problem

The published figures predated the rebuilt data plane. All runs below are measured, on otherwise idle virtual machines of 32 AMD EPYC cores
without AVX-512, bots included. [Performance](../docs/performance.md) has the commands. No run was repeated or dropped.
Times are in ms, and overheads and gaps are at p99.

## 07f085e and c1883d5, alternating

| Commit | Run, seed | Players per core | Missed / limit (%) | Delivered (%) | Glitches | Overhead / marginal | Failover gap | RSS (MiB) | Mbit/s | Steal (%) / longest stall |
|---|---|---|---|---|---|---|---|---|---|---|
| 07f085e | `world` 3,000, 51 | 253 | 1.91 / 2.52 | 100 | | 48.25 / 42 | | 133 | 180 | |
| c1883d5 | | 581 | 4.84 / 1.77 | 100 | 6.04 | 68 / 65.5 | | 57 | 210 | 0.09 / 9 |
| 07f085e | `world` 3,000, 52 | 267 | 2.15 / 2.21 | 100 | | 48.25 / 41.5 | | 134 | 177 | |
| c1883d5 | | 602 | 2.05 / 1.61 | 100 | 1.07 | 54.75 / 44.75 | | 56 | 207 | 0.04 / 7 |
| 07f085e, invalid | `world` 3,000, 53 | 244 | 70.52 / 2.18 | 97.94 | | 179.25 / 183.5 | | 132 | 172 | |
| c1883d5 | | 535 | 2.40 / 1.65 | 100 | 2.07 | 55.75 / 47.75 | | 57 | 208 | 1.61 / 14 |
| 07f085e | `city-loss` 3,000, 51 | 295 | 4.66 / 2.50 | 99.99 | | 48.25 / 42 | 477 | 133 | 158 | |
| c1883d5 | | 696 | 2.85 / 1.55 | 99.99 | 1.86 | 54.75 / 45 | 501 | 57 | 162 | 0.05 / 6 |
| 07f085e | `city-loss` 3,000, 52 | 274 | 2.24 / 1.40 | 99.97 | | 48.5 / 41.5 | 540 | 138 | 159 | |
| c1883d5 | | 519 | 25.20 / 1.93 | 99.99 | 39.79 | 115.25 / 125 | 510 | 57 | 167 | 14.97 / 33 |
| 07f085e | `city-loss` 3,000, 53 | 277 | 5.92 / 2.50 | 100 | | 51.5 / 49.5 | 477 | 134 | 151 | |
| c1883d5 | | 737 | 3.50 / 1.96 | 100 | 2.13 | 54.75 / 45.25 | 507 | 57 | 153 | 0.02 / 5 |
| c1883d5 | `world` 5,000, 51 | 610 | 1.83 / 1.29 | 100 | 1.56 | 55.5 / 46 | | 82 | 318 | 0.07 / 12 |
| c1883d5 | `world` 7,000, 53 | 580 | 2.15 / 1.20 | 100 | 4.14 | 57 / 51.75 | | 99 | 423 | 0.28 / 9 |
| c1883d5, invalid | `world` 10,000, 52 | 627 | 99.81 / 1.44 | 20.39 | 1,818 | 424.5 / 431.5 | | 433 | 949 | 4.09 / 108 |

07f085e computes the limit by its older definition. Only the two invalid runs have refusals or violations:

- 07f085e refused 2.05% of the frames, with 47,344 `unjustified_notice`. During that run and the next, the virtual cores waited 538 s for the host, against under 2 s for the other seeds.
- With 10,000 players, the load generator's datagrams were 91 ms late at p99, and 0.61% of the joins were refused. It has 87,204 `pair_gap`, 8,409 `gap_over_2s`,
  284 `out_of_order`, 83 `unexplained_omission`, 35 `wrong_samples` (34 of them gains), 3 `unreported_pair`, 1 `excess_loss` and 1 `unjustified_notice`.

## 281ea88, seed 51

| Run | Threads | Players per core | Missed (%) | Delivered (%) | Refused frames / joins (%) | Glitches | Overhead | RSS (MiB) | Steal (%) / longest stall |
|---|---|---|---|---|---|---|---|---|---|
| `world` 5,000, 20 s | Default | 596 | 1.83, limit 1.13 | 100 | 0 / 0 | 1.72 | 55.25 | 77 | 0.05 / 6 |
| `plaza` 1,000 | 16 | 273 | 85.05 | 84.34 | 15.63 / 0 | 121 | 97.25 | 398 | 0.03 / 7 |
| `plaza` 2,100, invalid | 16 | 259 | 95.58 | 46.83 | 49.24 / 0.09 | 213 | 156 | 869 | 0.12 / 7 |
| `plaza` 4,000 | 16 | 348 | 98.66 | 21.43 | 76.38 / 0.12 | 177 | 245.25 | 1,167 | 0.36 / 7 |
| `rooms` 800 | 1 | 1,506 | 0 | 100 | 0 / 0 | 0 | 68.5 | 35 | 0.01 / 5 |
| `rooms` 1,100 | 1 | 1,435 | 0 | 100 | 0 / 0 | 5.04 | 70.5 | 35 | 0.01 / 5 |
| `rooms` 1,400 | 1 | 1,576 | 0 | 100 | 0 / 0 | 29.22 | 84 | 36 | 0.01 / 5 |
| `rooms` 6,000 | 16 | 1,185 | 0 | 100 | 0 / 0 | 0.01 | 69.5 | 302 | 0.05 / 6 |
| `rooms` 9,000 | 16 | 1,124 | 0 | 100 | 0 / 0 | 0.01 | 69.5 | 314 | 0.07 / 6 |
| `rooms` 12,000 | 16 | 1,064 | 0 | 100 | 0 / 0 | 0.07 | 70.25 | 328 | 0.26 / 6 |
| `rooms` 16,000 | 16 | 1,055 | 99.77 | 94.16 | 0 / 25.15 | 259 | 186.25 | 387 | 1.96 / 12 |

`plaza` with 1,500 players has no report: our timeout of 65 s ended it while the checker ran. Three runs have violations:

- `plaza` 2,100: 15,917 `pair_gap`, and `excess_loss`.
- `plaza` 4,000: 26 `pair_gap`, 12 `unjustified_notice` (`refused_among_nearest`), and `excess_loss`.
- `rooms` 16,000: `excess_loss`, with 524,973 of 8,996,411 required frames unexcused.

## Conclusions

- We advise 400 `world` players per core, about 70% of the measured figure. In `rooms`, 16 threads at 70% utilization had 0.07 glitches a minute, and one thread at 77% had 5.
- The largest runs within the glitch goal, 12,000 and 800, would give a scaling factor of 15, but the steps are too coarse for that claim. CPU time gives 11 to 12, which we publish.
- Steal time explains neither the plaza's refusals nor the 4.84% of `world` with seed 51. We did not trace either.
