# What the tests and the checker tolerate (K85, K90 to K101)

**Found by** a model's reading of the tests, the checker and this journal. Each row was read again, not rerun, unless it says so.
K86 to K89 belong to the overload and routing entries.

| ID | Tolerance | Verdict |
|---|---|---|
| K85 | CI runs 17 random schedules, and pinned no failing one | Open bugs now have expected-failure tests. Any change of timing moves a seed's outcome, so sweeps find causes, and scripted tests pin them |
| K90 | `VoiceRepeatTest` allows 3 of 200 frames to be lost | The test injects 6% of loss, which takes both copies of 0.7 frames on average. Without repeats it takes 12. The failing device formats are an [open bug](slow-devices.md) |
| K91 | Four real-time tests failed on small or stalling hosts | They measure real time, so they need the cores that they reserve. The late packet of a stalled host is an open bug (K12) |
| K92 | Tests are skipped without namespaces, AF_XDP, IPv6 or AES instructions | Each needs that facility to run at all. The build machine skips none |
| K93 | Limits that reviews called looser | Each followed a changed mechanism, and stays within the definitions in `docs/measurement.md`; `promise-check.md` has the reasons. The deleted drain test has a successor, `HandoverTest.ReportsNothingWhenDrainedMixersExit` |
| K94 | Loss is excused around a fault on the route, and nothing is required just after a join or teleport | A datagram that a fault destroys cannot be mixed, and the promise allows a gap of 2 s. The graces cover a round trip to the speakers' mixers. They did hide absences without a notice, so model-run testers check records without them, and each find has a scripted test |
| K95 | Up to 10 consecutive frames, and 0.05% of a run's, may be lost with a notice | Promise 4 drops late frames, and real hosts make some late. Simulation has no such allowance for a frame that arrived in time |
| K96 | Frames in flight during a host stall of over 20 ms count as neither lost nor old | The stall also stops the link emulator and the bots, so the run has no ground truth for them. The report counts them in `during_host_stalls`. `HeldPacketsTest` covers stalls exactly |
| K97 | Missing 150 ms is a metric | An open bug: `DelayKnownIssueTest.FeasiblePairsMeetTheBudget`. A p99 needs 100 frames. Speech between 150 and 500 ms late is played, and reported as `over_budget` |
| K98 | A teleport, mute or map change may take time to apply | No mixer can act on a change before it arrives. A sanction's answer waits for the mixers, and `AudibilityTest` and `CaptureTimeTest` check the frames exactly. Two clocks cannot order events within their error |
| K99 | Above 2,000 players, contents are checked for a sample | The checker's memory. Ownership, order and gaps are checked for everybody, and no figure claims more |
| K100 | The simulator's etcd, bandwidth and locks are idealized, and the lease model has no drift | `docs/simulator.md` and `spec/README.md` say so. Process tests cover real etcd with the default `min_recovery_disks`, `SaturatedClusterTest` bandwidth, and `tests/lease` drift |
| K101 | Never tested | TLS under loss has since been run by testers. etcd 3.6 is refused. Real Windows, AF_XDP on a physical interface and listening tests need hardware or people that the project lacks, and the README says so. A plaza of 10,000 exceeds the simulator's memory |
