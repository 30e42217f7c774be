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
