# Tests that the redesign of 0.4.0 changed

A model-run reviewer who wrote none of them read the changes; nothing was run.

| Test | Change from `74e3656a` to `7eba5394` | Verdict |
|---|---|---|
| `SlowMixerRefusesJoinsOnlyUnderLoad` | This expected failure was deleted when its seed passed | **Looser.** The bug remains in about 1 of 1,000 seeds, and its known issue has no test. No failing seed replaced it |
| `JitterOnALongRouteLosesNoFrame` | Skips the first two frames under new jitter, and adds three whole spurts | **Looser** for those two frames, one of which was lost at 4 of 16 start offsets. The expected failure that its comment names injects bundling, not jitter. Stricter afterwards |
| `SlowMixerRefusesFarVoicesInsteadOfLosingFrames` | Lowers the CPU share from 34% to 30% until over 1% is refused | **Looser.** Any of five shares may supply the refusals. Each run must still have no violation |
| `DistantStandbySubscribesWhileItsHolderIsUnreachable` | Waits 230 ms after the holder stops, instead of 180 ms | **Looser** by one trip between sites. It covers only distant standbys, and a failure subscribes 16 of 100 in a new test |
| `SamplesEqualThoseWithoutTransfers`, `ContinuesAVolumeRamp`, `CrowdNeedsNoNewUpdates` | The offset of −7 ms is gone, and both engines read the same batches | **Looser.** Half of the cases went. Samples, ramps and crowd updates are unchecked between different timelines, which late batches can still cause |
| `PastJitterDoesNotProlongAnUnconfirmedPosition` | Bounds the last play time instead of the frame count | **Looser** in the count: 5 frames against a baseline of 2 failed and now pass. The tolerance is still one frame's duration, and its commit reports that endless jitter fails it by 41 ms |
| `DefaultCapacityLeavesAMarginBelowTheCheersThatLostFrames` | Renamed to `CrowdCapacity…`, and bounds the crowd capacity | **Looser.** The defaults of 2,000 and 6,400 exceed the old bounds of 1,785 and 3,400. The margin now depends on crowd detection, which this test does not run |
| `EmissionsAreDatedBeforeALongQueue` (new in this release) | Limits the busiest mixer instead of all | **Looser** fault, same assertions. `PacketShortageTest.NoMixIsWrong` limits all mixers, but requires no failover |
| `DecodeQueueTest` | Deleted with its class, for `ShardRunnerTest`, `VoiceTableTest` and `ThreadedShardTest` | **Looser.** A stalled core may now delay another for one slot. No test name there matches `CoreWithTheLongestLagDecodesNothingAgain` or `FillsOneBatchWithFramesThatAreNotDue` |
| `ProtocolVersionTest` | Versions 2, 3 and 5 instead of 1, 2 and 4 | **Looser** for version 1, whose mixers answer only their own Hellos. Otherwise as strict |
| `CorePinnerTest` | Two tests, for a new policy of sharing cores | **Looser** at the margin: no `tunnel` thread, and the surplus case is skipped below three cores. Core sets are still compared exactly |
| `LatencyMatrixTest.RejectsIncompleteTables` | A round trip may be empty in one of its two rows | **Looser** by design, for triangular tables. Two empty cells, or text, are rejected |
| `HostsWithoutCpuTimeCauseNoLongGap` | An ordinary test on six seeds, instead of an expected failure on one | Stricter |
| `SurgeIsRefusedOnlyUnderLoad` | The slower surge must pass. The faster one remains an expected failure | Stricter |
| `ShortQueueCausesNoRelapseAfterAShortage` | An ordinary test, on the same seeds | Stricter |
| `LongerRouteWithRandomLossSilencesNoDistantPlayer` | Requires 90% of the frames instead of 85% | Stricter |
| The checker's host stalls | A stall excuses a lost or old frame only on a host that the frame crossed | Stricter on several hosts. As strict on one host, for notices and for a replayed record. The threshold is still 20 ms |
| The checker's `kLimitPackets` | The new fault neither cuts links nor forces a failover | As strict for earlier faults, and stricter than treating it as an isolation. It still counts as an unplanned fault, so the limited mixer counts as unavailable for joins |
| `RunPlan`'s capacity on slow hosts | 500 listeners a thread instead of the cheer capacity, over the slowdown | As strict or stricter: a refusal needs at least as many listeners. The product's function supplies the number, as before |
| `ClientOfUnstableMixersLimitsItsPolling` | At most 124 packets in the same 2.5 s, instead of under 90% of an earlier count | As strict in purpose, and now absolute. The two bounds cannot be compared without a run. Neither limits the first 13.5 s |
| `PacketsAboveTheRateLimitAreCountedAndTheClientRecovers` | The sender has raised client limits, so that its burst reaches the mixer | As strict: same burst, count and recovery |
| `DistantStandbysSubscriptionOutlastsAQuickRestartOfTheHolder`, the other router tests | New interface. The dormant case of `ForwardsOnlyToListenersInRange` went with its mechanism | As strict |
| The other `ListenerTransferTest` cases | An offset of 0 uses a second core. The offset of −7 ms remains | As strict |
| The capacity estimator's and saturation monitor's tests, `FitnessMonitorTest` | Moved to `tests/overload`. Assertions on saturation moved to `OverloadControllerTest` | As strict |
| `CaptureClockTest`, `RouteDelayTest`, `SlowerRelayLetsNoConfirmationLapse` | Moved to `tests/speakers` | As strict |
| `AttachedLinkTest` | An exhausted budget replaces throttling | As strict |
| `RewindLeavesLaterFramesWithoutADueSlot` | Deleted with the rewind | Nothing remains to test |
| `SlotBudgetTest`, `BacklogTest`, `VoiceMessageTest`, `RoutingPropertyTest`, the clients' includes | Renames | As strict |
| `docs/guarantees.md`, `docs/measurement.md` | One link, and the narrower excuse for stalls | No promise is weaker |

## Not reached

- The teleport, movement, state-replay and loading-screen tests, which had their own review.
- The bodies of the tests that replace `DecodeQueueTest`. Only their names were compared.
- Added tests, and changes in other test directories, except those that the table names.
- Whether each test passes, or still catches its original bug. Measured figures above come from commit messages and the journal.

## After that review

Nobody else has checked these three. Each keeps its workload and limits.

| Test | Change |
|---|---|
| `ClusterRecoversFromAMassJoin` | **Looser.** An expected failure: it has a `pair_gap`, and delivers 99.84%. It passed on 74e3656a, and flips with unrelated changes of timing |
| `MoveDuringShortMixesCausesNoGlitch/3` | **Looser.** An expected failure: one glitch, 485 ms after the drain. It passed on 85895393. Lifting the budget of short mixes does not remove it |
| `HostsWithoutCpuTimeCauseNoLongGap` | An expected failure again, as on 74e3656a. It passed only with a retry that made `JoinsReachDistantMixersWhileTheNearOnesAreFull` fail |

The first two are ordinary tests again, with their original assertions.

## From `af8b3461` to `dcd54145`

A model-run tester who wrote none of them read the changes to existing tests and to the checker; nothing was run. Added tests were not reviewed.

| Test | Change | Verdict |
|---|---|---|
| The checker's output (`41fb7d58`) | Keepalives and mixes up to 300 ms apart are continuous output, instead of 100 ms | **Looser** while no frame is required: a pause of 100 to 300 ms no longer lengthens an adjacent gap. The 2 s, required frames and played mixes are as strict |
| `SharedPauseTest.MovesNoListener` (`d265c706`) | 300 ms after the pause, the last emission may be 260 ms old instead of 100 ms | **Looser.** One emission 40 ms after the pause now suffices. It still allows no failover |
| `DrainedSiteAdmitsFailoversAndReturnsThemLater` (`f9a08906`) | The longest gap may be 260 ms instead of 200 ms | **Looser** by 60 ms, for a silent listener. It newly allows no failover |
| `QuietLinkTest` (`d265c706`) | Upper bounds replace exact rates. A listener needs 49 uplinks in 2 s only while it turns | **Looser** by design: no lower bound on downlinks, and none on a long link's rate. The pose's age is stricter: measured under loss, in six cases |
| `StalePositionTest` (`3bfe42a6`) | After a handover, `incomplete` may replace `stale_position` | **Looser** in the reason. Stricter in that a notice must cover every missed frame |
| `RouteConfirmations`' `CountUnconfirmedMilliseconds` (`cda4c502`) | Its frames are the 255th of a spurt instead of the first | **Looser** workload: that commit changed the rule for first frames, and added no test of it |
| `BestDelaysElisionTest` (`1329e271`) | Four tests deleted. Frames still omit the delays, now by `NeedsProfile` | **Looser.** `OmitsTheProfile` covers only the encoding. No routing or system test asserts current delays after a change, a loss or a new subscriber. `SendsBestDelaysRarelyButAtOnceToANewSubscriber` was added after this review |
| `MixLengthPolicyTest`, `TimelineTest` (`68def2e1`) | The policy's tests went with it. Waits replace mix lengths | **Looser:** nothing replaces the bound of 1.3 and 1.8 times the mixes of 1,000 listeners in a slowdown. Two voices may take 3 times as many. Waits are stricter |
| `EngineHarness` (`68def2e1`) | A mix may overlap its predecessor by whole parts | **Looser** by design, in every engine test. A frame still starts once and in order |
| `DefaultCapacityIsBelowWhatAMeasuredCoreCarries` (`73fe18ef`) | 600 listeners a thread instead of 400 | **Looser** margin, for a new default. The crowd capacity's bound is unchanged |
| `DefragmentsTerritoriesOnce`, `SplitsACrowdBeforeItCheers`, `CrowdCapacityLimitsOnlyACrowd`, `EmptyMixersDoNotMakeALoadedOneLate` (`2d297d9d`) | Default mixers replace one packed mixer, and two workloads changed to keep their preconditions | As strict, except that `SplitsACrowdBeforeItCheers` may start on several mixers, so its check for more than one is **looser**. Defragmentation is gone |
| `StandingQueueBeforeTheMixersCausesNoWrongMix` (`1c9e1e38`) | Still an expected failure, on several seeds. A new ordinary test allows 30 distant voices in four | Stricter in what must pass. The expected failure no longer names `unreported_pair` or `unexplained_omission` |
| `FastListenerTest.HearsACompanion` (`0a51b7b8`) | Both players accelerate at one instant | As strict: the old workload could separate them by 18 m, against the asserted gain of 3 m |
| `ManyFramesForOneSitePassItsMainSubscriber`, `RelaysOnlyWhenEnabledAndFaster` (`a597602c`) | Another gateway, and a counted skip instead of a delivered duplicate | As strict: exact counts, and over half of the eligible frames still take the detour |
| `KernelTest`, `VoiceTableTest`, `ThreadedShardTest`, `ShardSelectionTest`, `VoiceMessageTest`, `PlayoutSchedulerTest`, `BundleStreamTest`, `EpochFileTest`, `PrometheusTest`, the tests of tokens | New interfaces | As strict: same tolerances and cases |
| `ClusterRecoversFromAMassJoin`, `MoveDuringShortMixesCausesNoGlitch`, `RepeatsAfterALossCauseNoLongGap`, `QueueBeforeAJoinDoesNotCountAsRoute`, `ARestoreSupersedesTheBranchOfAStoppedMixer`, `PoseWaitsForItsTeleportBehindHundredsOfOthers`, three `TeleportBeforeAJoin…` | Ordinary tests instead of expected failures | Stricter |

`c0a67e26` changes no test. That tester added a `cluster wait` to `ARotatedKeySignsOnlyAfterEveryServerHasLoadedIt` ([why](deployment-trial.md)), which nobody else has checked.

## From `dcd54145` to `41953e99`

A model-run reviewer who wrote none of them read the changes to existing tests, fixtures, bots and the checker; nothing was built or run.
Added tests were only scanned for assertions, and each has one.

| Test | Change | Verdict |
|---|---|---|
| `ReferenceDecoder` at 24 kHz (`4ba3bae6`) | The tolerance is 1% of the peak instead of 0.01%, after a low-pass filter | **Looser.** The filter passes 18% at 4 kHz and 1.6% at 6 kHz, so only a new test of tones' levels checks the upper band. A scalar reference of the half-size transform would restore the tolerance. 48 kHz is stricter: it now runs with loss too |
| The bots' `attachments_per_player_max` (`50ee378f`) | Attachments overlap by the order of their datagrams instead of by time | **Looser.** Eight that are opened at once, with one datagram each, count as one instead of eight. It changed after runs reported 8 against the bound of 5. Dating each datagram by its scheduled step would be as strict |
| `SilentVoiceKeepsItsEvidenceButNoSamples`, `DecodesABacklogAgain…`, `FreesABatch…` (`871fac72`) | Samples are freed by 590 ms instead of 250 ms, and by a sweep instead of at once | **Looser** by design, in how long memory is held. Counts stay exact, and a new random test checks lifetimes |
| Unchecked bots (`b3fb46ce`) | They ignore `CrowdUpdate`s | **Looser** workload in crowds of runs with over 2,000 players: the default client does that work, and reports a count of over-budget speakers that these bots take from a sample. Checked listeners and recorded runs still do, and no check loses evidence |
| `VoiceTableTest`, `ShardRunnerTest` (`8fcb3c9d`) | The oracle is the product's decoder in order, instead of libopus | As strict for scheduling. The samples now rest on the first row |
| `MeasuredMissTest` (`fc248707`) | 20% of a CPU instead of 25% | As strict: a harder fault restores the precondition of over 2% of misses, with the same formula for the tolerance. Its commit reports no other failure at 25% |
| `HostsWithoutCpuTimeCauseNoLongGap` (`86cc4ac9`) | 18 seeds instead of 6, still an expected failure | Stricter in its three invariants. A new gap on a seed that passes today would go unnoticed, as before |
| `CrowdUpdateTest::ExpandUpdates` (`3c3bde4d`) | `is_first` ends every run | As strict: the client already did that, and the comparison is still exact |
| `HalfRateRemovesOnlyTheHighFrequenciesOfFarVoices` (`a59c0931`) | Probes 1,550 Hz instead of 2,050 Hz | As strict: the same limit, on a nearer sideband |
| `ListsTheDifferencesBeyondTheTolerance` | Deleted with its kernel | As strict: `FollowAnAgeThatDriftsInSmallSteps` checks the tolerance |
| `ARotatedKeySignsOnlyAfterEveryServerHasLoadedIt` (`a2e65f3b`) | Waits for the restarted mixer | As strict: both refusals come before the wait |
| `CorePinnerTest`, `TimerWheelTest`, `LoadBalancerTest`, `CompatibilityTest`, `RouteConfirmations`, the tests of tokens, the playground's snapshot, the fixtures | New interfaces, fields and order of cores | As strict |
| `RepeatsLeaveTheWindowToTheCopiesOfAFirstSpurt`, `PlantedFaultsTest`, `RealTimeSafetyDeathTest`, the fuzzed cluster, the C# tests | 200 ms instead of 100 ms; six more faults; channels and roles | Stricter |

No passing test became an expected failure.

### The checker's channels, ranges and masks

Without roles and targets in the trace, its verdicts are as before. With them, it is more lenient than the measurement contract here:

| Rule | Leniency | What would be as strict |
|---|---|---|
| `excess_loss` | Channel frames and mixed frames share one count and denominator, so clean frames of one kind dilute the other's losses | Apply the limit to each kind too |
| `gap_over_2s` in a record | `emissions.csv` lists channel packets like keepalives, so a recheck takes them for output. The online check does not | Mark those rows |
| `unjustified_notice`'s 2% | A lost channel frame exempts its second for the mix's notices too | Keep the exempt seconds by kind |
| `channel_full` | A rival counts if it played within 500 ms either way, so four need not be simultaneous. A notice is judged at its midpoint, and not at all if an end is in a failover gap. Its frames are then excused, and left out of the channels' metrics | Require four voices at each frame's time |
| `channel_leak`, masks | A role has 1 s to take effect, like a mute. Speech from before a join, a right to speak or a wider mask may be sent after it, so the checker cannot see the fault that `e89206ac` fixed | Judge a widening by the role at the capture |
| Required frames | None for 1 s before a change of role, as well as after it | Shorten the time before it to the route's delay |
| `pair_gap`, `unreported_pair` | Channels lack the simulation's clause for frames that arrived in time, and have no `over_budget` notice | Record the arrivals of channel frames |
