# Gaps over 2 s (K41, K42, K43, K44, K48, K72, K73, K75, core3-3)

All figures are simulated. Random schedules reach these gaps in about 1% of seeds, so we ran a grid of 360 scripts instead: round trips
of 54, 174 and 274 ms; a kill, isolation, starvation or 150 ms of delay; during a join, with or without a site that is down, or
followed by a second such fault. Seven scripts had a `gap_over_2s`, and none has now.

| ID | Script | Cause | Fix | Test |
|---|---|---|---|---|
| K41, K48 | The holder's route slows during a join: 2.2 to 2.4 s | The first slow sample shows half of the rise, so the client renewed a long lease | A join doubles the rise, until it has had 250 ms of service | `SlowedJoinTest` |
| K41 | The same before the first grant: 2.3 s, exposed by that fix | The grant went to a mixer that had just slowed | A join prefers a link that is as fast as its probes | `SlowedJoinTest` |
| K41 | The first holder is isolated: first mix after 2.13 s | It kept its whole lease because it still emitted | The grant is deferred. The isolated holder's last mixes are discarded | `DistantJoinsFirstHolderIsIsolated` |
| K42 | The holder's site is starved and the standby fails: 2.13 s | When the new standby turned out starved too, the holder got its longest lease. Then the planned successor, a starved neighbor, got the next | Any healthy link stops renewals, and a standby is preferred to such a neighbor | `StandbyFailsWhileTheHoldersSiteIsStarved` |
| core3-3, K73 | A model-run tester killed four of six mixers, and 7 of 16 clients never returned | A directory names two mixers of each site | The holder lists all, and a client probes them when the rest are silent | `ReserveMixerTest` |

No lease rule changed, so the Spin model did not. The list costs about 19 bytes for each mixer after each change of holder or
membership, and nothing with up to two mixers in each site.

In 750 `--random-conditions` seeds from 500000000, 11 had a gap before these fixes and 11 after. So they help the scripts, and the
sweep shows no gain: its gaps need longer round trips, more faults or stale positions.

## Open

A client grants at 808 ms (rule 5). It learns a round trip R and a timeout later that the holder has failed, and the next grant takes R'.

| ID | Case | Evidence | `LeaseScriptKnownIssueTest` |
|---|---|---|---|
| K44, K73 | A join and one failure, from about 550 ms | Seed 500000218: grants at 829 and 1,484 ms, and the first emission at 2,085. Of that, 808 + 528 + 601 are forced | `HasNoLongGapWithALongRoundTrip` |
| K41, K43, K73 | Two failures during a join, or three in a row | At 334, 390 and 440 ms, 1,972 ms are forced, plus two timeouts. Seed 500000436 had a starved holder, a restarted standby and an isolated replacement | `HasNoLongGapAfterCombinedFaults` |
| K75 | No lease beyond about 1 s | A lease must outlast the round trip, and a join must outwait the longest lease while a mixer is unreachable. A longer lease moves those joins over 2 s | `ServesAPlayerBeyondOneSecondOfRoundTrip` |

Not all of each gap is forced. Seed 500000345 waits 181 ms for the lease of a mixer that has dismissed the join. In 500000711, a
client leaves a starved holder for a site where all positions are stale, and needs 2.1 s to return. One `no_emission` seed in 1,500
(500001117, a join at 381 ms) was not traced. An isolation just before a distant join's first emission delays the first mix to 2.2 s.
A join whose token names no running mixer (K73) has nobody to ask (`JoinsAlthoughNoMixerOfTheTokenRuns`); a host name avoids that.

Rejected on paper: dropping the start wait once all mixers have acknowledged the login. It gains 8 ms at 480 ms of round trip, where
the handshakes take as long, and a mixer that was removed from the map acknowledges nothing.

## K72: a needless failover when all links slow (fixed)

A model-run test found it: when all links slowed by 220 ms each way, 5 of 91 phases failed over. The round trip's estimate takes 400 ms
to follow, so the holder counted as unresponsive while a new link's first answer arrived. `GetOverdueTime` now counts the latest round trip too.

That alone made it worse: 16 of 91 phases. The first slow sample shows half of the rise, so the client sent renewals that expired in flight.
The lease had then lapsed at the mixer but not for the client, which did not wait for the holder to resume. It now waits after each renewal that
arrives after a lapse and before its own expiry. None of 91 phases fails over, at 60, 100, 150, 220 and 300 ms. Test: `SlowedLinkTest`.

## Avoidable parts of a join's gap (K41, K43; fixed)

Traces of conditions 800000679 and crowd 120001646, and a grid of 432 scripted joins with one fault, showed five causes. Each test failed before the fixes.

| Cause | Fix | Test |
|---|---|---|
| A planned successor had a long conditional lease before it was ready. When the site died, the failover waited for it | The grant leaves with the offer | `FailoverDoesNotWaitForASuccessorThatWasNeverOffered`: 530 to 198 ms |
| The standby was not polled for 200 ms after the first grant, and a near holder's successor got no deferred grant | A join always polls it, and defers the grant | `GrantLeavesAsSoonAsTheFirstHolderIsSuspect`: 352 to 212 ms |
| One slow sample became the jitter bound, which hid that the mixer had slowed | Half of the bound counts | `FirstGrantAvoidsASiteThatHasSlowedSinceItsProbes` |
| A slowed holder got a long renewal whenever its echo was newer than the standby's | The first comparison stands | `SlowedJoinTest`, at 394 ms of round trip |
| That holder kept its whole lease, for mixes that the join did not have | The grant is deferred | The same |

No lease rule changed: the model already lets the client send any grant later, and defer any. A lost conditional grant now delays a handover until the next packet.
On 400 conditions seeds from 810000000, gaps over 1.6 s fell from 66 to 59. The same 8 seeds still exceed 2 s.

## A sweep from seed 800000000

| Seeds | Trace | Test |
|---|---|---|
| Conditions 800000087 | Two holders and a successor fail during a join | `HasNoLongGapAfterCombinedFaults` |
| Conditions 800000207, 800000517, 810000137 | A join and one failure, at 450 to 620 ms | `HasNoLongGapWithALongRoundTrip` |
| Conditions 800000364 | Confirmations of a stale position arrive over 20 ms apart | `BundledPacketsOnALongRouteLoseNoFrame` |
| Conditions 800000825 | The listener's mixer is killed as the frame arrives, 516 ms after its capture. The checker looks for lease changes only near the capture | `TwoDistantFailoversLoseAtMostTwoSeconds` |
| Conditions 700000465 | The listener's own position is 335 ms old at 36 m. The checker's clause considers only the speaker's | `HasNoLongGapWithStalePositions` |

In conditions 800002669, the mixer mixed the frames, and a client at 656 ms skipped those mixes because it had teleported. That is the rule of
[K6](teleport-delays.md), which `arrived_in_time` does not know. Of the 36 gaps with a `limit_` clause, only the two above were traced.
Conditions 800000679, 800000364 and 700000465, and crowd 800000089 and 120001646, pass after these fixes. The second and third may do so by timing alone.
Conditions 500000013 already passed.
