# A budget for short mixes

## Problem

A listener with a marginal pair gets mixes of 10 or 5 ms for the next minute. A queue makes ordinary pairs marginal, so a slowdown could
double a mixer's packets, and keep them doubled after it had ended.

## Options

| Option | Verdict |
|---|---|
| Allow 5 ms mixes only for long best routes | Rejected on paper. They serve exactly the pairs whose actual route exceeds their best one |
| Stop observing pairs after a lag of this core | Rejected on paper. It misses a queue elsewhere |
| Raise the minimum length while the core's packet rate is high | Rejected on paper. It changes every listener's length at once, which is audible |
| A token bucket on each core for every minute of shorter mixes. 10 ms mixes for long best routes are free | Chosen |

The bucket holds 15% of the listeners who hear a voice, and four more. It refills in 30 s.

| Run, one each | Without the budget | With it |
|---|---|---|
| Unit test: all pairs of 1,000 listeners become marginal for 3 s. Mixes, as a multiple of the normal rate | 2 or 4, by construction | Under 1.3 |
| Simulated `world`, 1,200 players, 40 s, seed 7710: pairs missed (%); datagrams of a player in each second | 1.03; 172.5 | 1.03; 172.5 |
| The same with `--cpu-delay`, seed 7711, and 22% of the CPU time on all mixers for 4 s | 10.44; 161.0 | 10.49; 160.8 |

So it costs nothing in normal service, and gained next to nothing in that slowdown. We had expected a visible rise without it. With 12 sites, every
listener has 10 ms mixes anyway, and few delays stay within the 8 ms in which 5 ms mixes help. The budget is a bound, not a measured gain.
