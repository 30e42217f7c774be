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
