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
