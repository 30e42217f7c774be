# Wrong, missing and false reports

These bugs came from sweeps of random faults and from model-run checks of the promises. F, C and P seeds are the three families of
[fault-schedules.md](fault-schedules.md): random faults, random conditions, and a crowd. All runs here are simulated.

## Fixed

| Bug | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| K64 | `covered_share` in F 120000630, F 120001417 and C 500000355 | Traced in the first. A core's view listed a dead mixer for a moment after the end of its session. The listener then waited for that mixer's watermark until the timeout, which cost 3 s of false notices | A source that was last seen within 250 ms of the end of its session is dropped | `CompletenessTest.RemovedSourceDelaysNoCertificateIfTheViewStillListsIt` |
| K64 | The same in F 500000300 and C 500000683 | A revocation for whole cells, in the first from a restarted mixer that had never mixed the listener | [outage-audience.md](outage-audience.md) | Those of check-notices-4 and -5 |
| K24 | `explain` showed a route that the speaker lacked | It tried every site as the ingress | Only the holder's site and those of the reported second uplinks count | `DelayModelTest.RouteEntersOnlyWhereTheSpeakerHasAnUplink` |
| K23, K79 | Every pair had the cause `placement` for 6 s after a join | Early delays can be too high, so all were ignored | Four fifths of the route count, so routes from 144 ms have the right cause at once | `SpeakerMonitorTest.ReportsPhysicsSoonAfterAJoinIfTheRouteIsClearlyTooLong` |
| Found by reading | Losses 500 m above and below a listener caused a notice | Their marks were merged into one box | A high mark is matched by its parts | `OutageNoticeTest.LossHighAboveAndBelowAListenerCausesNoNotice` |

K64 had been attributed to wide margins. That was wrong for three of the six seeds that still failed.
From 500000000, 800 F and 800 C seeds had three `covered_share` failures before these fixes, and one after them (C 500000516, 2.35% of 3.7 s).

## No bug

| Bug | Evidence |
|---|---|
| K14 | Fixed before. P 120002281 passes, and so does `OutageNoticeTest.CoversALinkThatIsCutAsTheListenersSiteRestarts` |
| K17 | Fixed before. Its 22 overloaded seeds from 100 have no `unexplained_omission`. All of them collapse, with gaps and long notices |
| K65 | The notice of C 120006813 (at 0.2.0) was true. The record has a speaker 37 m away whose frames took 340 ms. Its first emission came 12 ms after the time in which the checker looks for its holder, so the checker knew no route for it. C 800000527 showed it again, with a joining speaker 190 ms from its nearest site. The checker now uses the best route then, which no position can beat (`NoticeCheckTest.JudgesTheStalePositionOfAJoiningSpeakerByItsBestRoute`) |
| A teleport in a cheer | A model-run tester's simulated cheer with refusals had 1,826 `unexplained_omission`, for the frames in which speakers teleported. A bot sends such a frame from the destination, where it was refused with a notice, but the checker compared that notice with the origin. It now uses the destination, which leaves 0. The client library discards and reports such a frame. Test: `OmissionCheckTest.FrameInWhichItsSpeakerTeleports…` |
| K66 | `false_report_percent` compares a notice for single frames with the pair's p99. Of 39 such pairs in the 15 seeds above 2% (of 400), 16 had frames over 150 ms and 20 over 143 ms. Three estimates were 6 to 8 ms too high. A notice starts at 144 ms, so that none is missed. The mean of 800 F seeds is 0.22% |

## Open

| Bug | What remains | Why | Test |
|---|---|---|---|
| K21 | An estimate is wrong by half the difference between a link's directions. In F 120020611 it was 29 ms too low, on a new route during a delay of 57 ms | No exchange of timestamps tells the directions apart. The spurt ended before the offset could be corrected | `NoticeDatingKnownIssueTest.EstimatesTheDelayOfAnAsymmetricRoute` |
| K81 | With an uplink 140 ms slower than the downlink, `incomplete` misses two of the lost frames | Settled links assume that their directions differ by at most a quarter of the round trip. 26add8b used the bounds that hold for any split, which passed this test, and was undone. It made each notice longer by most of its route's round trips, so C 500000013 exceeded the 2% share and a test of durations failed. The mean share rose from 0.011% to 0.029% (103 seeds). A game gets only the duration, so it saw only the harm | `…NoticeCoversALossOnAnAsymmetricRoute` |
| K15 | With such an error, a `stale_position` notice starts after the first frames of a spurt. That is K15's symptom, and links to a restarted site are new, but its runs were not traced. A scripted restart on a symmetric route loses no frame without a notice | Notices that were 40 ms wider had given false ones. The safe bound would report 20 ms of absent speech as over 400 ms | `…StalePositionNoticeCoversTheStartOfASpurtOnAnAsymmetricRoute` |
| Rest of K23 and K79 | Routes of 115 to 143 ms have the cause `placement` for 6 s | One sample cannot tell a queue from distance. Trusting it had blamed physics for routes of 103 ms | `SpeakerMonitorKnownIssueTest.ReportsPhysicsSoonAfterAJoinIfTheRouteIsSlightlyTooLong` |
| K20, K22 | A delay peak in a crowd is not reported if the holder fails or is left before its updates arrive. K20's two seeds pass now. K22 did not recur in 23 overloaded plazas, so its cause is a guess | Only that holder knew whose frames were late. Playing a mix only after its updates would delay or lose speech | `…ReportsAPeakThatAFailedHolderHasNotDescribed` |
| Rest of K64 | A true notice's margin reaches into a second without loss (P 120000937; C 800000937, 800002025 and 800002376 after one lost mix; C 800001764 after a frame omitted at 39.92 m), or all closing packets are lost | A narrower notice can miss its frames. See also [outage-audience.md](outage-audience.md) | `OutageNoticeKnownIssueTest.LossOfAllClosingPacketsCausesANotice` |
| K25 | Seven of its eight seeds pass at 9484736. In C 73001538, a listener lacks 30 frames, with a notice | They are lost at a handover that shortens a route of 549 ms. That is a loss at a transition, and no wrong report | `TransitionLossKnownIssueTest.HandoverToAMuchShorterRouteLosesNoFrame` |
| K84 | Frames can be absent without a refusal for load | No system can mix a frame that the network drops, and a late one must be dropped. Nor has a route over 200 ms a position of at most that age | `NoticeDatingKnownIssueTest.OnlyARefusalOmitsFrames` |
