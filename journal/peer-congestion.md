# Congestion control between mixers

## Problem

With 100,000 players on 120 mixers, the traffic between sites rose to 31 Gbit/s in a storm that did not end. Reliable messages had
no limit but 70 Mbit/s for each channel of each link. Retransmissions went directly to all 119 peers: 99,000 a second with 36 mixers.
Three detectors reacted to the result: `CongestionDetector` on each link, a count of delayed packets, and the exhaustion of `ProbeBudget`.

## Options

| Option | Result |
|---|---|
| A window of bytes in flight, as in TCP | Not built. Voice cannot wait for an acknowledgement, so it would have to be paced at the window over the round trip. The window must also rest far above an idle link's use, or a cheer would start throttled. What remains is a rate |
| A rate inversely proportional to the queueing delay, as in Copa | Not built. Behind a queue of 20 ms it would still allow 400 packets a second, four times what a link of a small cluster sends |
| A rate that halves on any movement of a standing queue, or on loss behind one | Built first. A route that grew by 190 ms made voice wait 40 ms, so distant positions became stale: `HandoverToAMuchShorterRouteLosesNoFrame` and `StalePositionTest` failed |
| The same, but not below 400 packets a second without a loss, a late reader or 500 ms of queue | Chosen |

Voice is never dropped at the sender. Its bytes are bounded by the speakers, and a false alarm would lose speech. Its packets are what can yield.

Wrong guesses on the way, each found by an existing test:

- A cumulative count of missing packets took the onset of reordering for loss. A packet now counts once it has been missing for a whole window.
- Halving the measured rate took an idle link to the floor after one outage. Heartbeats say nothing about capacity.
- Two losses in the first 32 packets of a snapshot, 3 s after a route had grown, stalled it. A constant delay without loss now becomes the base within 2 s.
- Behind a queue that drained by 3% a second, the base followed the delay and the rate grew back (`SaturatedClusterTest`, 400 ms, 1.1 times).
- A peer that read 20 ms late counted as congested, and segments had a floor of 27 kB/s. In a run of 36 mixers on real hosts, the overhead's p99 rose
  from 116 to 179 ms and maps became seconds old. Several changes shared that run, so their parts are unknown. In 80 simulated `--random-conditions` seeds, 18.0% of the pairs
  missed before this work, 19.4% with 20 ms, and 18.7% with 100 ms. The limit is now 200 ms, and the floor 256 kB/s.

## Rates alone did not recover

48 mixers without voice share one queue, which has a quarter of their normal packet rate for 3 s and 1.3 times afterwards (simulated,
the load of `SaturationTest`). Records were the smaller part of the excess. The larger was failure detection: each direct path that timed out started heartbeats through
a relay, which then carried its messages at two packets each.

| While the server is congested, each by itself | Queue of 100 ms: all links work after | Queue of 400 ms |
|---|---|---|
| Only the rates of the paths | Never; 1.55 times the normal load | Never; 1.69 times |
| Pacing four times as slow, as before | 4 s | Not in 9 s |
| Slow links send a fifth of their heartbeats | 5 s | Not in 9 s |
| No relay for a path that has just timed out | 2 s | Not in 9 s |
| The last two together (kept) | 3 s | 5 s |
| All three | 3 s | 5 s |

Those runs still took the exhausted probe budget for congestion. Deriving it from the rates instead first gave a peak of 2.6 times the normal
load: it asked for a majority of the monitored links, and a storm adds monitored links that have no measurement yet. A majority of the sites gives 1.4 to 1.5.
After 2 s at 0.3 times and then 1.2 times, all links work again within 3, 4 and 5 s with queues of 20, 100 and 400 ms.
With 1,500 ms they do not within 9 s: heartbeats alone are 0.8 of this load, so that queue cannot drain sooner.

The rate also stays low for as long as the congestion lasted, up to 3 s. Without that, `SaturatedClusterTest` relapsed at 1.1 times.

On real processes, with 400 players on 12 mixers and `limit-packets` at 120, 30 for 2 s, and 120% (one run each, before that hold):

| Queue | Version | Delivered | Peak ratio | Misses under 25% after |
|---|---|---|---|---|
| 20 ms | Without this work (an invalid run) | 91.1% | 1.70 | 9 s |
| 20 ms | With it | 94.9% | 1.40 | 8 s |
| 400 ms | Without | 88.1% | 1.18 | 7 s |
| 400 ms | With | 87.7% | 1.14 | 7 s |

So the goal of 5 s is not met, and all four runs have violations.

## Retransmissions

A mixer's next hops are its own site and one gateway in each other site. Any other mixer is two hops away on two disjoint routes: through
the gateway, or through the neighbour whose gateway it is. Retransmissions alternate between them, and count against the rate of their first hop.
Their acknowledgements alternate on a counter of their own. With one shared parity, two faults could block both combinations for good.

A channel is now a byte stream, and after a burst sends one partial segment in each pacing interval. So 1,000 messages a second to one peer
are at most 90 segments (`FrequentMessagesShareSegments`), whatever the callers do.

## Random schedules

Seeds 770001 to 770080 of 60 players (simulated) have no violation before or after, with `--random-faults` or `--random-conditions`. The mean share of missed pairs went from 11.3
to 11.4%, and from 18.0 to 18.8%. The later build also has other changes. The version with the 20 ms limit had one `pair_gap` (conditions 770011).

## Left

A path that is not monitored gets feedback only from slow heartbeats, so its rate reacts in seconds. It carries no bundled records, and
voice moves to the gateway when that link's rate falls. The queues of channels other than subscriptions are bounded only by their callers.
