# The load model

## Problem

Placement counted listeners, at most double in a crowd. With CPU costs, a simulated plaza of 4,000 refused
42% of its frames and `peak` 60%. The load test also assumed 400 listeners a thread, and the product 200.
All figures are simulated, with the measured matrix. [peak-capacity.md](peak-capacity.md) later replaced the soft
limit and the costs below.

## Crowds

A region's load is now a curve: a cost for each listener, and the decoding that every one of its mixers
repeats. The packer leaves room for a cheer, since a handover is far too slow to react to one.

| Step | Run | Before | After |
|---|---|---|---|
| The curve, and one default capacity | `plaza`, 1,000 players, 5 mixers of 4 threads a site, 0.22 µs a pair, serial receiving | 18.9% refused, utilization 167% | 6.1%, 115% |
| Charge a site for its attachments. Washington had 400 for 113 listeners | `plaza-dispersal`, 800 players, 4 x 3 threads, 0.05 µs a pair, perfectly parallel mixers. The second run also settled 2 s longer | Utilization 103% | 75% |
| Count a cheer's uplinks double, as they fall on the critical path | Derived from the cost model, not measured by itself | | |

The room for a cheer is a soft limit, with a price in the transportation problem. A hard limit would spread a
crowd that fits nowhere evenly over all continents, and it would still be refused.

## A plaza of 4,000

`plaza-dispersal`, seed 21, 24 s, mixers of 16 threads. Refused frames in percent, and the highest utilization:

| Variant | 12 x 3 mixers | 12 x 10 | 1 x 2 |
|---|---|---|---|
| Decoding charged to the sections. Splitting does not divide it, and alone it fills the critical path | 38.7, 252% | | 50.2, 277% |
| Decoding charged as a background job, as the mixer now runs it | 5.6, 120% | 4.9, 119% | 43.3, 250% |
| **Also a cheer's pairs count double, and a crowd's mixers are filled to 50% instead of up to 90%** | 7.0, 114% | 1.2, 100% | |

The last step costs 125 cores instead of 84 with 10 mixers a site, and gains nothing with 3. With all costs halved,
the first row refuses nothing and misses 3.05% against a limit of 2.89. The remaining overload hardly follows the
listeners. My unconfirmed guess is the serial forwarding of gateways and relays, which are chosen without regard to load.

## Full sites

Honest capacities made the delay worse at first: listeners crossed oceans while their site could have served
them with longer mixes. `world`, 1,700 players on 12 mixers of one thread, 40 s. No run refuses a frame.

| Variant | Missed pairs (%), limit 1.94 | Excess p99 (ms) |
|---|---|---|
| Sites take 95%, and a mixer above 85% utilization sheds load | 10.4 | 134 |
| Only 30% more capacity | 10.5 | 130 |
| Only shedding just when its mixes are already 20 ms long | 4.09 | 83 |
| That, and sites take 120%, at a price of 0.5 or 0.15 above 95% | 3.27, 2.69 | 46 |
| **That, and sites take 120% free** | **2.06** | **44** |

Before that, counting every listener as at least an average one overstated the load by about a tenth. Without it
and with a mix cost of 80 µs instead of 90, the evaluator's misses fell from 18.4 to 6.6% (20,000 players, 120
mixers of 231). The floor remains only for packing, while a site has room, because joins are admitted by count.

`peak` needs far more capacity than `world`, since two sites must carry 58% of the players. In the evaluator, with
sites at 95%, mixers of 231, 400 and 640 miss 36.6, 15.7 and 1.19% against a limit of about 1.1. Extrapolated
to 200,000 players and 120%, that is about 5,000 for each of 120 mixers, where 16 threads have 3,048.

## Not built

Calibrating capacity from reported utilization. At low load, fixed costs dominate and it underestimates; the
room for a cheer would then send listeners to other sites needlessly.

## Work that grows with the cluster

`routing_benchmark` at 12, 120 and 600 mixers sends 320, 388 and 371 heartbeats a second for each mixer, and 0.8,
1.5 and 1.6 Mbit/s of subscriptions. Presence still goes to every peer: 630, 2,150 and 6,540 control packets a
second, which is about 0.1 cores at 600. A teleport reaches a random tile, so coarser tiles would not help, and
two mixers that enter a tile together must find each other at once. A directory or a gateway for presence would
put a third mixer's failure on the path to a complete mix, so I left it.

## Source of each coefficient

| Event loop | Exact timers. Datagrams wake a server at most once in 1.25 ms. A poll takes no time, except with [`--cpu-delay`](../docs/simulator.md) |
| Encryption | Packets carry a tag that detects a wrong key or nonce. Tokens and handshakes use the real algorithms |
| Codec | As `--codec` says |
| Mixer's disk | An epoch is durable 5 ms after it is written |
| etcd | One linearizable store. An operation takes the round trips to the leader and its quorum, and fails without one. An election takes 1 s |
| Solver | The real one. Its result arrives after 1 µs of virtual time per player |
| CPU | The cost model below sets each mixer's utilization, which drives its overload response and placement |

By default work takes no virtual time, so simulated delays lack the mixers' processing and queueing, and a pause
never falls between a lease check and its send. Wiping an etcd member only stops it. Real processes
cover those cases.

## Cost model

A mixer's CPU time is a linear function of its counters, with Opus at its default settings whatever
`--codec` says. [Placement](../docs/placement.md) uses the same table, in `src/placement/mixer_cost.cc`.
This script fits the totals to real mixer processes under eight workloads, in about 2 minutes on 8 cores:

```sh
python3 scripts/fit_cost_model.py build/release/bin/localemix-loadtest
```

| Event | Serial (µs) | In sections | In jobs | Source of the total |
|---|---|---|---|---|
| Packet from a client | 0.8 | 3.3 | | The fit has 12.8 for one received and one sent packet, whose counts move together. Profiles divide it |
| Packet from a server | 1.1 | 2.4 | | The same |
| Sent packet | 1.1 | | 8.4 | The same |
| Frame from a mixer | 1.2 | 1.5 | | Fit |
| Frame of a local speaker | 1.8 | 1.5 | | That, plus 0.6 from a profile |
| Copy of a frame sent | 0.15 | | | Profile |
| Decoded frame | | | 38.5 | Fit. A crowd's profile has 30 |
| Mix, and each 20 ms encoded | | 13.8 | 49.1 | Fit |
| Voice in a mix, for 20 ms | | 0.048 | | The engine benchmark has at most 0.037 in a cheer. The fit has 0.21, from mixes of at most 100 voices with manifests |
| Wake-up | | | 69.2 | An upper bound from a fit to mixers with many wake-ups. The fit above has 0 |

## Refit for one state machine per core

The batch codec and the per-core mixer made the table above 2 to 3.5 times too high, and its three columns meaningless. It is now one
cost for each event, in `mixer_cost.cc`. Two fits, 20 minutes apart, on busy 8-core hosts (µs):

| Event | First fit | After the last tuning | In the table |
|---|---|---|---|
| Poll | 52 | 59 | 55 |
| One packet received and one sent | 8.9 | 6.0 | 7 for a client, 8 for a peer |
| Decoded frame, with its jitter buffers and partial batches | 11 | 19 | 19 |
| Mix of 20 ms | 7.5 | 5.6 | 8 |
| Near voice | 0.15 | 0.045 | 0.05 |
| Further voice | | | 0.014, from the crowd benchmark |

The table predicts about 0.69 to 1.27 of the second fit's totals, and 0.47 to 1.33 of the first's. It is lowest for 12 mixers that share 5 cores.

| Decision | Why |
|---|---|
| Separate costs for the nearest 64 voices and the rest | One cost fitted as 0.15 µs from mixes of 100 voices, which would be 240 µs for a cheer's mix |
| A received frame costs 0.5 µs, although the fits say 12 and 17 | Its count moves with peer packets and partial decoder batches. In a profile, all of the control's code takes about 1 µs for each frame or packet. With 2.5 µs, `peak` with 40,000 players on 24 mixers collapsed |
| The calibrated capacity is the default divided by the slowdown | A listener who hears 32 voices now costs no more than an average one |
| 750 listeners a thread | Simulated `peak` takes 1.1 ms per player-second. The first guess, 500, left half of the cores idle while it sent listeners away |

The simulator first kept one timeline for all cores of a mixer, which added the longest read to the longest poll. Each core now has its own.

Overload tests keep their load through a factor on all costs: the ratio of the old to the new simulated CPU time, which is 2 to 2.4 in `world` and
3.5 in `rooms`. The mass join cannot use that: at 80 times the cost, an empty mixer's heartbeats exceed one core. Its scale instead fills the same share of
its 216 cores: 188 at the old 40, and 162 at a new 24. It has 27.

The new costs exposed two oscillations in unit tests, so one test now solves 20 sizes of a crowd.

- The room for a cheer came from each site's capacity for its present listeners. Moving a crowd changed that, with a period of 4 solves. It now uses average listeners.
- Splitting regions adds load, so a full site could stay above its target, and each solve shed the same regions. The target now follows the load as packed.

In a cluster that is overloaded as a whole, rounding can still move one listener back and forth.

## The full peak did not finish

`peak` with 200,000 players, 120 mixers of 16 threads and `--cpu-delay` (6380f98, seed 51) simulated only 4 s in 890 s on 31 threads.
By then 199,270 players had joined. The simulator used under 3 cores on average, so something in the mass join is serial. It was not profiled.

## After the flat data plane

The model was not refitted. For `world` with 3,000 players on 4 mixers of 2 threads, it gave 2.44 cores, and real processes took 3.83: a ratio of 0.64.
That is one run each, on a host whose other cores were all busy, and the simulated one included Hellos.

Charging the control's Hellos and new attachments is one argument in `SimulatedMixer::EstimateControlCost`, and was taken back. With it, `ClusterRecoversFromAMassJoin` had two joins without an emission for 4 s,
`PlayersWhoJoinInSilenceKeepTheirAudioOnceTheyTalk` refused 64% where 60% are allowed, and `SurgeIsRefusedOnlyUnderLoad` passed. None of the three was traced. The probes that cores answer are not counted either.
