# Frames that arrived in time were dropped for lack of a confirmation (K56)

Simulated sweeps found it. Of its 11 seeds, conditions 120006422 and crowd 120001646 still failed, and I traced both.
The crowd seed and the tests for it showed four causes, of which three need no fault.

| Cause | Fix | Test, with the frames lost before |
|---|---|---|
| A near site's pose was skipped for a whole period if the client's packet was overdue at that instant | It waits for the next packet | `BlockIsPlayedWholeDespiteALostKeepalive`, 10 of 240 |
| A second uplink fell idle after the last frame, so its mixer stopped confirming | It sends keepalives for 440 ms more | `SecondUplinkConfirmationTest`, 36 of 120 |
| Sites at about 100 to 160 ms got poses too rarely to keep one fresh | The period can fall to 20 ms. Frequent confirmations start at 135 instead of 160 ms | `BackboneDelayTest` |
| A core that took over a speaker after its last frame had no delays to the sites | It reads them then | `BackboneDelayTest`, up to 12 of 24 |

**Cost,** on 200 simulated schedules of random conditions: 1.9% more uplink packets, and 8% more traffic between sites (4.97 to 5.37 Mbit/s).
The builds also differed by other commits. The total of absent frames there did not change beyond that noise.

**Wrong guess.** `BackboneDelayTest` first sent 480 ms at once, whose last frame outwaits the confirmations. The client library paces such blocks.

**Open.** In conditions 120006422 the listener's mixer is throttled, and confirmations for a pose of 300 ms wait 14 ms in it.
A stall or a loss hides a teleport just as well as a confirmation, so no rule both plays these frames and keeps the range
(teleport-delays.md). They are omitted, with a notice: `PlaysTheFramesThatWaitDuringALossOnALongRoute`.
Crowd 120001646 now has 2 violations instead of 28, for another pair. The last two frames of a spurt reach its mixer in time and
are confirmed, but enter no scene. That is another cause, which I did not find.

## Jitter between mixers (K56, K57; fixed)

A confirmation lasted 20 ms beyond the route's lowest delay, so 18 ms of jitter between mixers dropped 24 of 100 frames, and bundles of 50 ms dropped 70.
A teleport's marker takes effect on arrival, and is not overdue while jitter can explain its absence. Each confirmation now carries its wait in the network,
and a route adds the highest of the last 200 to 400 ms. Those scripts lose 0 and 1 frames. The one is lost while the jitter still sets new highs.
At first only confirmations got that allowance, which left no margin: another random sequence lost a frame by 1 ms. Frames get it too.

**Cost.** On such a route, a lost teleport acts later by that jitter, at most 100 ms.
**Tests.** `JitterOnALongRouteLosesNoFrame`, `ShortBundlesOnALongRouteLoseNoFrame`, and `PastJitterDoesNotProlongAnUnconfirmedPosition` for the opposite case.

**Open.** The test with bundles skips the first 200 ms, and `FirstShortBundlesOnALongRouteLoseNoFrame` asserts them: five onsets lose 3 frames.
A wait above all earlier ones cannot be told from a stall until it ends.
Waits of over 100 ms, in a mixer or on a relayed path still drop frames, with a notice, because they cannot be told from a stall that hides a teleport:
`BundledPacketsOnALongRouteLoseNoFrame`, now with bundles of 140 ms.
