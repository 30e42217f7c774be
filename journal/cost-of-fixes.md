# What the fixes of 0.3.0 cost

    localemix-loadtest --scenario SCENARIO --players 3000 --seconds 24 --codec opus --mixers-per-site 1 --latency rtt_ms.csv --seed SEED

Measured on 32 virtual AMD EPYC cores that ran nothing else. 7c3373c (0.2.0) and 1792ddd alternated, with the unused seeds 8401 to 8403.
All 12 runs were valid, and none had a violation.

| Seeds in order | 0.2.0 | 1792ddd |
|---|---|---|
| `world`, pairs missed (%) | 1.92, 1.61, 1.71 | 1.90, 1.72, 1.87 |
| `world`, glitches a minute | 1.56, 1.20, 1.13 | 1.49, 2.17, 1.44 |
| `world`, players per core | 511, 533, 544 | 490, 499, 507 |
| `world`, between sites (Mbit/s) | 208, 200, 194 | 248, 239, 230 |
| `world`, largest mixer's RSS (MiB) | 56, 57, 54 | 60, 59, 57 |
| `city-loss`, pairs missed (%) | 3.10, 3.03, 3.29 | 3.23, 2.95, 3.34 |
| `city-loss`, failover gap p99 (ms) | 508, 490, 483 | 508, 489, 492 |
| `city-loss`, players per core | 595, 596, 580 | 540, 558, 599 |

In `world`, a core carries 4 to 7% fewer players, and the traffic between sites is 19% higher. The share of each fix was not measured.

## Repeated on 423df610

The same method with the seeds 870201 to 870203, and 60 s of `world`. All 12 runs were valid, and none had a violation. [Performance](../docs/performance.md#cost) has the figures.
A core carries 7 to 15% fewer players than with 0.2.0, and the traffic between sites is about 18% higher. Missed pairs rise by up to 0.13 points, and the failover gap is unchanged.
Glitches in `world` rose from 1.1-1.5 to 2.9-3.9 a minute, while lost frames fell from 0.002% to under 0.001%. Which fix causes the glitches was not traced.

At its default capacity of 6,400, 0.2.0 refused 75 to 77% of the frames of a plaza of 4,000, and lost 2.1 to 2.6%.
