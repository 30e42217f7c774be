# A deterministic, parallel simulator

## Problem

200,000 players need every core, and a failing seed must replay exactly on one.

## Options

| Option | Result |
|---|---|
| One logical process per site, with windows of several milliseconds | Not built: 12 uneven processes cannot fill 32 cores |
| Servers that wake on a global 1 ms grid | Not built: it halves the barriers, but the real timers are exact and the goals are tight |
| One process per mixer and bot group, with 0.5 ms windows | Chosen. Input is sorted by time, source and send order, and a test compares thread counts |

A run of 70 s has 140,000 barriers, so workers spin for 200 µs before they sleep, and keep their processes
from window to window unless they are stolen.

## Where the time goes

The guess was 0.7 ms of CPU per player and second, which gives 200,000 players for 60 s in 5 minutes on
32 cores. The first profile, with 3,000 players on one thread, showed 1.3 ms and no function above 5%.
The likely cause is cache misses: a player has an event every few milliseconds, and thousands of others
run in between. The scheduler, queues and bots are about a fifth of the time, so tuning them cannot
double the speed.

| Change | Gain |
|---|---|
| The heap on huge pages | 22.3 to 14.8 s of CPU for 3,000 players and 6 s; one pair of runs on a shared machine |
| Caching each bot's path segment | Removes a lookup that took 2.6% of the profile |

While 200,000 players join, the largest item is the product's own `SubscriberTable::ApplySubscriptions`, at 14%.

The 5 minutes were missed. 200,000 players took 2,350 s of CPU for 8 s of virtual time, spinning included,
which extrapolates to over 10 minutes for a full run on 32 cores. In that run 6% of the players never
connected, and later joins failed too. The likely cause is that the cost model saturated every mixer's
serial thread, with 27.6 Gbit/s between sites, so that all of them refused joins. The report now shows the
highest utilization, and `--cost-scale` separates protocol questions from capacity.

## Cost model

The first coefficients were guesses from microbenchmarks, with 8 µs for a poll. Fitting real processes gave
57 to 65 µs, probably because a poll wakes workers and starts with cold caches. A first fit with Opus
workloads only found no cost for encoder complexity, and so the term was dropped. Tagged workloads were
added to separate the codec from routing. Both fits ran on a busy machine.
