# How many bundles the hosts' network carries

## Problem

At full size, the load test's bundles took 50 ms and more between two hosts at p99, which no short link hides. The reports of four runs show a pattern (measured, the median mixer's host):

| Players | Bundles sent a second | The host's own networking (cores) | Transit p99 (ms) |
|---|---|---|---|
| 10,000 | 2,841 | 0.45 | 6 |
| 100,000 | 9,201 | 0.89 | 19 |
| 140,000 | 10,678 | 0.93 | 52 |
| 200,000 | 9,886 | 0.79 | 68 |

The virtual hosts' networking seems to end at one core. The tunnel's limit of 40,000 bundles a second was never reached.

**Question for the hosts.** Does that core go to packets or to bytes, and at what packet rate does the delay rise? A program without the product, on 40 hosts of 2 cores, answers that.
