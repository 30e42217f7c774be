# Subscriptions of standbys

## Problem

In a storm, subscription bytes rose 55 times. Every standby, candidate and second uplink announced its tiles to all mixers, each
present peer answered with a subscription for every block and lease holder, and a holder that was suspected for 125 ms turned those
dormant subscriptions into voice. A mixer also sent the frames of a new tile to every present peer for a whole second.

## Options

| Option | Result |
|---|---|
| Dormant subscriptions for each pair of mixers | Not built. A false suspicion would still double the voice |
| None | The failover gap of `city-loss` did not change: 498.5 and 495 ms at p99 in both versions (simulated, 1,000 players, seeds 1 and 2). A client that suspects its holder subscribes at its standby long before the lease expires. But a listener at 500 ms of round trip lost 35 frames instead of at most 20 (`FailoverOfDistantListenerPlaysTheBufferedFrames`) |
| A distant player's standby always subscribes | Not built. A queue makes every player distant, which would double the voice when it hurts most |
| That standby subscribes when it sees the holder fail, 16 at once and then two a second | Chosen. It starts one trip later than a dormant subscription did |

A mixer is now present only where it has listeners, or has published a frame in the last 30 s. It floods a new tile only to the peers that
have not answered yet, which is one round trip. Changes were incremental already, and now have one mask for each block.

Coalescing the changes for a congested peer was rejected: a skipped subscription would let a later watermark certify frames that were never listed.

## What the old traffic had hidden

- **A subscription that began and ended between two watermarks listed no runs.** After a dead link, both changes arrive together. Seed 8 of
  `RoutingPropertyTest.ReportsEveryFrameLostToFaults` showed it. A watermark now also lists the runs for every subscription that was added since the last.
- **A mixer that took a listener during a partition certified its time.** As a standby it had known the other side's subscriptions.
  A failed peer that is present in a tile and has never answered now blocks the whole tile until its session ends (`PartitionIsReportedForAsLongAsItLasts`).
- **A holder that failed just after a tile became shared was never counted as lost.** It had sent no watermark, so it looked like a peer that had never been seen,
  and the standby did not take over its revocations (`ListenersHolderCrashesAsTheSpeakerReturns`).

Without voice, 120 mixers with 200,000 players send 1.25 Mbit/s of subscriptions each instead of 1.92, and 3.7 Mbit/s in all instead of 5.2 (simulated, `routing_benchmark --seconds 5`).

## Open

`LongFaultScheduleTest` now loses 19 consecutive frames of two pairs, after a site pauses during a partition. The cause was not traced. The seed passes if every standby
may subscribe early, and not only distant ones. That was not kept: within the limit of 16, it would help small clusters only, and restore the feedback loop there.
