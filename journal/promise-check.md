# Independent check of the promises

A model-run check. Its record checker was written from the definitions of the violations, before
`tools/checker` was read, and is not part of the repository.

## Promises and method

| Promise | Evidence |
|---|---|
| Acknowledged changes survive, and epochs never regress | Records |
| One emitter, and gaps of at most 2 s | Records |
| Exactly the speakers in range, with correct gains, or a justified notice | Records |
| Frames play in order | Records |
| Pairs over 150 ms are reported | Records |
| Mute, kick and ban act within 1 s, and survive failover and restart | Local cluster |
| A second login evicts the first | Local cluster |
| Without a quorum, voice, joins and failover go on, and changes are refused with the cause | Local cluster |

**Records.** Three schedules of 27 s apply `kill`, `wipe`, `pause`, `isolate` and `delay` to
`mixer:busiest`, `city:leader` and `control:minority`. Each runs on real processes (120 players, 5 sites)
and simulated (200 players, 12 sites). A Python program checks each of about 680,000 required frames,
and catches one planted fault for each of the ten violations.

**Local cluster.** Each speaker plays its own tone through `localemix talk`, and the recorded mixes are
searched for it. Meanwhile mixers are killed, wiped and paused, etcd loses its quorum, and finally every
process is killed.

The host's load average was 60 to 90, so mixers also stalled for 100 to 400 ms at random. That rules out
delay figures, but exposed the first two findings. Not checked: delay goals, overload, blocks, instances,
key rotation, backup and restore, and a mix's samples, which records lack.

## Findings

| Finding | Cause | Result |
|---|---|---|
| No real load test started: etcd was not ready after 60 s | Probably the proxy, which scanned `/proc` for each connection | One scan serves all waiting connections. Every later run started |
| 980, 5 and 187 unexplained omissions in three real runs, the same in both checkers | A mix that the last lease check withheld got no notice. A failover's notice also reached back only a fixed time | The mixer reports the first, and the client the second. None in later runs, whose stalls were milder |
| A muted player was heard 1.7 s after the mute, in one of four runs | Its paused mixer resumed with an old map, and forwarded the queued frames | The listener's mixer enforces sanctions too |
| `incomplete` for 2.2 to 2.5 s after one `delay` of 150 ms, simulated | Overlapping notices that each reached far back | 1.5 s with narrower notices |
| Two frames of one speaker with the same `play_us`: 0.02% simulated, up to 2% with stalls | The jitter buffer cross-fades them to catch up | Neither is repeated or reordered, so the first version of this check was wrong. Both count as delivered. Now documented |

A stall is not an injected fault, so a true `incomplete` notice after one still counts as unjustified.

## Review of `tools/checker`

| Check or relaxation | Verdict |
|---|---|
| `stale_token` compared a run only with runs that began earlier | Tightened. It missed an overlap unless the evidence came in send order |
| Any earlier frame could be continued | Tightened to a frame that fades out |
| Any fault in force justified `incomplete`, `stale_position` and `late` | Tightened. Control-plane faults never do, and a stopped mixer only for 2 s after its stop or return |
| An Opus mix passes by its envelope | Tightened. The envelope must fit better than at an offset of one frame |
| `physics` accepted for 5 s after a route shortens | Tightened to 2 s. The definition has no allowance, but a route must be measured first |
| A further crash restarts the 2 s of `incomplete` | Kept, and looser than the literal text. One failure alone has 2 s |
| An isolated mixer suspends those 2 s for everybody | Kept, reading "a path" as one to the unreachable peer. Reading it as one to the speakers fails 6 of 200 random-fault seeds: listeners on healthy mixers get 3.3 s of `incomplete` for an isolation of 2.2 s |
| `late` accepted after uplink loss or a route change | Kept, since the arrival is unknown. For the same reason, real runs never check `late_but_arrived` |
| Staleness by the mix times of neighboring frames | Kept. It has a tolerance of 5 to 15 ms |
| Any played mix ends the gap of a listener outside the sample | Kept and documented. It is looser, above 2,000 players only, where such a listener has no manifests |
| Uplink loss excuses a frame only if every copy was dropped | As strict |
| The 5 s for a report start at 100 frames | As strict |
| A fitted lag for the 16 loudest voices; the holder of a second earlier | As strict. The second affects only a metric |

The two rows on the 2 s of `incomplete` have since been tightened: only a fault that stops or cuts off the
listener's own lease holder interrupts that time.

## Second check

A model that wrote none of the code repeated the check after mixers got background jobs and etcd its new
recovery. The real runs had used one thread per mixer, which runs every job inline, so the last two rows use four.

| Commit | Threads per real mixer | Required frames | Violations | Longest gap | Longest `incomplete` for all speakers | Local cluster |
|---|---|---|---|---|---|---|
| 365c1c4 | 1 | 681,651 | 0 | 965 ms | 729 ms | 36 of 36 pass |
| 365c1c4 | 4 | 667,087 | 0 | 962 ms | 677 ms | 36 of 36 pass |
| 2bcb157 | 4 | 825,203 | 0 | 960 ms | 751 ms | 36 of 36 pass |

Each row has three real and three simulated runs, with seeds of its own. No run was repeated or discarded,
`tools/checker` found no violation either, and every planted fault was caught.

A peer message waits longer in a larger cluster, so simulated random faults also ran with 120 mixers and
60 players, judged by `tools/checker` alone. All 100 seeds passed at 365c1c4, and all 70 at 2bcb157. That is
too few to show the rare failures in `fault-schedules.md`. Its open seed 101462 reproduced at 365c1c4, with
a gap of 2.13 s.

The omissions of the first check remain. Crowds, several hosts and the full player count are not checked either.

### Review of the changes since cb5b228

Reading the thread pool, the job queue, the senders and the lease manager revealed no race, hang, use after
free, nonce reuse or mix after a release. Reading the etcd recovery revealed no lost change or reused epoch
while a majority of the disks survives. Neither is a proof.

| Change | Verdict |
|---|---|
| Login announcements became deferrable, but the eviction delay stayed at 600 ms | Calculated, not reproduced: with 125 members, it covered one lost announcement only up to a one-way delay of 124 ms, instead of 186 ms. Partly fixed: one batch a second is now urgent. `world` with 200,000 players needs about 1.1 to 1.6 for each mixer, so some still wait. After such a loss, only the new client's probes prevent a duplicate emitter |
| `MixSampler` restarts an excerpt at `starts_spurt` | Looser: a mixer that always set the flag would escape the Opus sample check. A process test now requires verified mixes |
| `AudibilityTest` rotates through 200 speakers instead of 600 | Looser. Levels now rotate at 200 speakers a second, which contradicted the SDK's header. The header is corrected |
| `RouterTest` allows a teleport 10 ms more | Looser, by the documented deferral. That is up to 94 ms with 125 members |
| `OverloadTest` runs at a utilization of 0.94 instead of 0.9, and refusals end after 1.9 s instead of 1.5 s | Looser. A new test requires that 0.9 is no overload |
| `ReportsNothingWhenADrainedMixerExits` was deleted with the link-level loss detector | No direct replacement was found |
| Three placement tests fill a site to 120% instead of 95% | As strict, for the new documented limit |
| The load test sets `min_recovery_disks` to 1 | `lost_change` is as strict, but these runs do not show the default's availability after most disks are lost |
| The test of a restore after a rollback first kills a mixer | As strict. A new test covers the automatic repair, which the kill prevents |
| The downlink fuzzer tolerates a rejected signed state | Justified: an edited downlink can carry a later state. The other fuzzers still require acceptance |
| `ThreadedMixerTest` has in-process listeners; the withheld-mix test stalls the sink | As strict for the mixer |
| `PauseTest` pauses after each instruction | Stricter |
| The demo has 30 players and three control sites | Less load, with the same checks |

## Third check

Model-run, by a model that wrote none of the code. Its new record checker was written before `tools/checker`
was read, and catches 20 planted faults that cover the ten violations. Each schedule of 28 s applies `kill`,
`wipe`, `pause`, `isolate` and `delay` to mixers, to cities, or to a control minority and a mixer. Each row has
four real runs with four threads per mixer (`world` with 150 players, `plaza` with 80) and six simulated ones
(400 and 120). All were valid, and none was repeated. Overload, several hosts and samples are not checked.

| Commit | Seeds from | Required frames | Violations in `tools/checker` | In the new checker | Longest silence | Local cluster |
|---|---|---|---|---|---|---|
| 1fab820 | 810100 | 7,899,655 | 0 | 24 `incomplete` notices | 723 ms | See below |
| 5b30d0d | 927300 | 7,991,036 | 0 | 0 | 757 ms | 55 of 55 pass |

At 5b30d0d, moderation acted within 0.2 s across a failover. Without a quorum, a join took 0.84 s and a failover 0.25 s.

The check itself had two errors. It flagged 1,147 gains at 1fab820, all of which match the documented
extrapolation of positions. Two cluster checks failed because a ban that was answered with "may or may not take
effect" did take effect. Three cluster cases also aborted on the last finding below. The corrected script
passed 55 of 55 at 6304f38.

| Finding | State at 5b30d0d |
|---|---|
| 11 to 38% of a run's per-speaker `late` and `incomplete` notices name a speaker who was out of range. In the inspected cases, a loss query after a failover had widened the range by the speed limits. The 24 notices above cover frames from over 500 ms before a fault | Open. `tools/checker` counts neither |
| With 150 ms of `delay` on a plaza's mixers, `failover_gap_max_ms` was 1,681 and 2,398, against a goal of 1,000. In the second case the listener lacked about 7% of its frames, with notices. One other run reached 1,160 | Open |
| The seeds of `KnownDefectTest` break promises 2, 3 and 5, for example with a gap of 2.6 s. Not all need overlapping faults | Open |
| `localemix admin` does not retry if no controller accepts a connection | Documented |

### Review of the changes to tests

| Change | Verdict |
|---|---|
| Seed 1338632 moved from `RandomFaultsTest` to `KnownDefectTest` | Looser. It was open at 591bde7, passed for a few commits, and fails again |
| `KnownDefectTest`, at first `FaultLimitTest` | It permitted any count of a clause. It now bounds counts, but not durations |
| `ClusterRecoversFromAMassJoin` has a heavier load, and requires 70% delivery instead of 90% | Looser at 5b30d0d, without need: it delivers 94.3%, and the former load 99.99%. It ignores 1,703 `refused_among_nearest` |
| Bots record notices after the leave time | As strict, since these now end at the leave time and cannot excuse the next login |
| `WasMixedStale` allows for a shrinking delay | Accepted. Looser by a derived bound, which is tested on both sides |
| Ear delays are fitted separately again (a15531d) | Stricter than the joint fit. It adds no test for identical voices |
| `SaturatedClusterTest` has twice the capacity instead of 2.5 times | Stricter |
| `StallTest` has two stalls of 150 ms instead of four of 120 ms, at a higher load | Accepted, with the same assertions |
| `OutageReporterTest` requires a notice to reach back 800 ms instead of 1 s | Accepted. It follows the narrower notice, and the omission check is unchanged |
| Placement tests follow the new load model | Mostly as strict. Looser: an inverse has a tolerance of 0.02 instead of 0.001, and the fairness test's workload changed twice |

After the last change, the same scripts were rerun, not independently, with new seeds. All 10 runs were valid, and 55 of 55 cluster checks passed.
`tools/checker` found no violation, but the independent checker found four unjustified `incomplete` notices of 58 ms, each the edge of a loss.

## Fourth check

Model-run, by a model that had written none of the code, and then made the three fixes below. Its record checker was
written from the definitions before `tools/checker` was read, apart from the record format. It covers the single emitter,
gaps, range, order, omissions and their notices, the 2% notice share, `pair_gap`, `excess_loss`, named speakers,
`over_budget`, epochs and lost changes. It catches all 18 corruptions of a clean record, at least one for each of these.

Runs last 32 s. Three fixed schedules kill, wipe, pause and isolate sites, and wipe, throttle and delay mixers. They play
`world`, and a trace with frequent teleports, joins and leaves. Real runs have 150 Opus players on five sites, and simulated ones
400 on twelve. Further simulated runs draw their schedules, and play crowds, `wifi` and `sydney-frankfurt` with `--cpu-delay`.
Not checked: samples and gains, the grounds for `stale_position`, the nearest 32 under overload, moderation, and several hosts.

| Commit | Runs | Seeds from | Required frames | Runs with violations | Longest gap between emissions | Highest notice share |
|---|---|---|---|---|---|---|
| 38389df | 3 measured | 553101 | 413,076 | 1 | 909 ms | 0.01% |
| 38389df | 24 simulated, 2 of them invalid | 553201 | 12,138,506 | 2 | 1,105 ms | 0.43% |
| d2d8cd9 | 24 simulated | 553400 | 12,914,245 | 0 | 1,043 ms | 0.06% |
| 2e00011 | 6 measured | 553101, 553501 | 948,998 | 0 | 929 ms | 0.04% |
| 2e00011 | 24 simulated | 553201 | 12,138,506 | 1 | 1,104 ms | 0.43% |

The last two rows repeat the first two after the last fixes, on a quieter host, and add three real runs. All were valid.
Both checkers found one `pair_gap`, which 38389df did not have with that seed, 553314. It is open. A listener lacked 20 frames,
with a notice, and then returned to its holder under a new token, while another mixer was throttled to 1%. That is probably
the known defect of a handover to a throttled mixer.

| Finding | Cause | State |
|---|---|---|
| `pair_gap` of 1 s at 20 m, with 140 ms of `delay` on the holder | A peer link took reordering for loss, counted as congested, and held voice for 40 ms. The receiver drops a held frame whose position is stale | Fixed in d2d8cd9. By the code, real congestion on a route over 200 ms still has that effect |
| 7 `disclosed_speaker` from a mixer throttled to 1% | Probably the crowd updates of withheld mixes | The replay passes after c33f071 |
| 38 `pair_gap`, and 1.1% of frames lost with notices, in a real run | The host's load average was 70, and all mixers waited for CPU time | Open: the run counts as valid, because the probe's longest stall was 27 ms |
| `frames.csv` lacked a played frame | Its repeats were pending when the run ended | Fixed in 9aef9cb |
| Two `wifi` runs were invalid | The checker expected the frames of the last capture block. The first guess, the previous row's cause, was wrong | Fixed in 06f7266 |
| `false_report_percent` exceeded its goal of 2 in 6 of the first 48 simulated runs, with up to 11 | Not examined | Open. Up to 4.3 at 2e00011 |

| Disagreement | Verdict |
|---|---|
| A restarted controller applies epochs from 1 | The new checker was wrong: the log is replayed without acting on it |
| A notice share of 20% | The new checker was wrong: the end of the run is a leave, whose last second is `incomplete` |
| 4 `pair_gap` at a pause of the fastest relay | The new checker was wrong: its routes had only the relays of played frames |
| 5 `pair_gap` around a skipped fencing token | The new checker was probably wrong: the successor of a handover had failed. The record does not name it, so `tools/checker` accepts the failure of any mixer within 500 ms |
| 7 `over_budget` notices precede their speaker's first played frame | The record cannot decide, since it omits parts of frames and unplayed mixes. The check on the wire passed |
| 2 frames were mixed 0.2 ms after a teleport could first arrive | `tools/checker` is looser than the definition, by 20 ms for the client's next packet |
| Up to 0.44% of required frames differ, only with `delay` | The new checker's best route omits injected delay |

### Review of the changes to checks

| Change | Verdict |
|---|---|
| Clauses of `gap_over_2s` (c0fb5ae, 319d2d8) | As strict: every gap still counts |
| Gateways on a frame's route (6aa749d); arrivals from the wire (31333ca) | Within the definitions. As before, `arrived_in_time` skips lease changes, overload and path changes, which the definition does not |
| A complete mix may lack a speaker at the edge of the range, or one whose spurt is in flight (d2a675b) | Looser than "no grace period". It affects only recovery times, and changed none in four records |
| `SpurtThatEndsDuringItsSpeakersFailoverIsReportedExactly` became a test of coverage | Looser, as anonymous notices permit. It let notices last 8 s, and now the permitted 6 s |
| `LastRunningSiteStopsReportingTheOthers` waits 6 s instead of 3 s | Looser, up to that bound |
| `CapacityHoldsWhileMostSitesAreDown` expects a refusal instead of a join | Permitted, since every reachable mixer is full |
| `SendsFrameInWhichWordStartsWithoutDelay` has 2.5 ms of the word instead of 1 ms | Looser. No promise covers it |
| `HttpServerTest`, `StoredFormatTest` | As strict. A cluster test restores a released backup, in place of the backup's pinned digest |

## Second review

A model that wrote none of them reviewed the changes to checks and tests after 9a397fa. Replays are simulated.

| Change | Verdict |
|---|---|
| The omitted second is centered on a lost frame (a0dd103) | Looser: it omits parts of seconds without a loss. Restored. Of its 15 seeds, conditions 50002007 fails again, with 2.24% of 1.7 s. The other 14 probably pass by changed timing |
| Frames lost directly after a teleport count as lost (a0dd103) | Within the definition, which does not say "required" |
| No arrival is judged at a mixer that releases before the next mix (80720a5) | Looser. Only a release before the arrival counts now. Crowd 50000549 fails again: a frame arrives 42 ms before the release, and is captured 564 ms before the successor's wipe |
| A successor is on the route from the release (8fed475) | Within the definition. Another checker needs `releases.csv` to agree |
| A teleport's destination decides the margin (272ea12); a cut link adds to a position's age (d90594e) | Within the definition, which names neither case. A checker that uses only the distance at capture, or the direct delay, disagrees |
| No arrival is inferred when a speaker sends fewer copies (8d5bf63) | Within the definition: the arrival is unknown. It can miss one frame for each reduction |
| The speaker who ends a gap does not select its clause (15df2e0) | As strict: every gap still counts |
| `RecoversFromSaturation` (462b4bb), `LostClosingPacketCausesNoNotice`, `LagLimiterTest`, `CongestionTest`, `LeaseExclusivityTest` | As strict or stricter |
| `LeaseGrantorTest` (e27c5af) | It no longer promises that the start wait covers round trips over 400 ms. The mixer's wait does, and has system tests. Round trips over 800 ms have less margin |
| Dormant subscriptions end within 2.5 s of a restart instead of 0.5 s (46673a0) | Looser, for a changed mechanism. No promise covers it |
| `MixReceiverTest` and a `DelayEstimatorTest` (d0dfc59) | The first checks only the overtaken mix; the second allows 800 ms instead of 700, after a longer detour. No promise covers that |
| Deferred grants (013e526) | No fault found by reading. A listed expiry cannot grow, a stamp is bound to one start of its mixer, and a waiting mixer cannot release. The model assumes a correct bound from stamps, which only `LeaseExclusivityTest` and `LeaseHolderTest` check |
| Serving from a stored map (6ce3884) | Unsafe: it lost a mute and regressed an epoch. [Removed](map-replication.md#serving-without-a-quorum) |

## The remaining defect tests on version 0.1.0

Five tests depend on fixtures that 07f085e lacks, so their inputs were repeated there on real processes, once each.

| Input | 07f085e | 9a397fa |
|---|---|---|
| Push-to-talk for 1,210 ms, with blocks of 4,096 samples | 1,112 ms heard, and 52 ms from outside the press | 1,207 ms and 0 ms |
| The trace of `PlantedFaultsTest`, with mixers that stop applying deltas, drop one frame in 500, or ignore blocks | Exit 0 each time | Each is caught |
| `--players 5000 --codec opus --mixers-per-site 1` on 32 cores | 107,063 `unjustified_notice`, 90% delivered | 13,000 to 25,405 `pair_gap`, 71 to 83% delivered (three runs) |

So the last one was not fixed. Everybody joins in silence, and the speech of all then exceeds the shared host, of whose cores
the scheduler leaves 22% idle while 55 threads are runnable. Five threads for each mixer instead of nine changed nothing.
No admitted player may be dismissed, so only a cheaper mixer can pass it.

## Third review

A model that wrote none of them reviewed the changes to the checker, the testbed, the bots and existing tests after 341f2c7.
None is looser than a definition.

| Change | Verdict |
|---|---|
| Holders that never emitted count as failed (efe9af7) | It selects only the clause: every gap still counts. A failover's excuse is 1 s shorter, so stricter |
| A speaker's previous holder is on the route for one link delay; a teleport during a frame decides its margin (b96f450) | Within the definitions, which name neither case. A checker that uses only the holder and the distance at capture disagrees, by a few frames for each event |
| Bots lag or run ahead by their link delay (1e8a456) | As strict: events keep their exact times, and lateness still invalidates a run. But it leaves 2 to 12 ms for a stall, and `TwoHostsGiveOneReport` became invalid on a busy host. Runs of up to 200 players no longer batch |
| Unchecked listeners keep no `over_budget` notices; packets are classified; neighbors are counted from snapshots | As strict. No check reads those notices, and records still have them |
| The emulator splits coalesced peer packets (acbdf68) | As strict: it reads the epoch of each |
| A mix that was overtaken between load hosts keeps its own time (00ae05c) | Within the definition, which judges send times |
| Overload tests multiply their costs by 2.5 or 3.5 (8c6053f) | As strict, since the work became cheaper by that factor |
| `ClusterRecoversFromAMassJoin` has a cost scale of 27 instead of 40 | Justified: at 40, calibration refuses 80% of the joins, against 3.5%. The test would pass by refusing everybody, so it now bounds refusals |
| `RecoversFromSaturation` counts frames by capture time (70b7613) | Stricter: its window is 250 ms earlier, and bounds the delay. Its precondition is weaker, under the same load |
| `IntelligibilityTest` aligns to 0.125 ms (ecf166c) | Accepted. The limits are unchanged, and the test's own splices lowered the score |
| `FollowsAChangeOfTheHearingRange` and `ReportsFramesOlderThanTheBacklog` expect one frame less (7c5666f) | Accepted. The first frame precedes the new range, and the second test still permits no unexplained frame |
| An optional handover waits 4 s for a pause instead of 1 s (7c5666f) | A changed policy. No promise covers it, but it lowers `on_owner_percent` |
| `KernelTest` | As strict for exact samples. Rounding has new tests with bounds of their own |
| The engine harness lets the first mix after a transfer overlap | It applies only to new tests, one of which compares the samples |
| Tests of jobs, `DatagramReader`, narrowband and `LagLimiter` are deleted | Their mechanisms are gone. `SlotBudgetTest` has the three cases of the last |
| Crowd sizes in `CrowdLoadTest`; the capacity in `CapacityCalibrationTest` | They follow the refitted costs, with the same assertions |
| Routing tests accept a direct copy after a relayed frame (2579efa) | It follows the new duplication, and any other copy still fails. `out_of_order` still catches a frame that is played twice |
| A stall of the first core must move every listener, by handover too | Stricter: it was one listener's failover |
| A repeated map citation is not dated again (8321ae5) | As strict: a citation includes its decision time, so only copies of one decision are skipped. A checker that dates a repeated plan by its packet disagrees |
| `SlotBudgetTest` gives a cheer the former narrowband cost throughout | Accepted, since narrowband is gone. The bound on the lag is unchanged |
| `DegradedGatewayTest` ignores the lossy mixer's own late frames | The reviewer's change, and not reviewed by another. The assertions on the other subscriber are unchanged |

Real servers with four threads also ran under ThreadSanitizer, and under AddressSanitizer with UBSan: a `plaza` of 250 and a `city-loss` of 300 Opus
players, for 25 s each. No sanitizer reported anything, and three runs had no violation. The cheer overloaded the mixers under ThreadSanitizer, whose
`--capacity` was 1,000. That run had 158 `gap_over_2s`, 43,318 `pair_gap`, 33 `unreported_pair`, `excess_loss`, and 5 frames that were played too late, the three listed by 6 to 7 ms.

## Fifth check

Model-run, by a model that wrote none of the code, after the mixer got one state machine for each core, the batch codec,
AES-GCM and deferred grants. The promises are those of the first table, and also: stock libopus decodes the mix, voices come from
the right side, and a state directory of 0.1.0 opens whole.

**Records.** The checker was written from the definitions, without reading `tools/checker`. It covers the single emitter, gaps,
range, gains, left and right, order, omissions, `pair_gap`, `excess_loss`, `over_budget`, epochs and lost changes, and catches all
21 corruptions of a clean record. Runs last 30 s on five sites, with a measured latency matrix. Three fixed schedules and drawn ones
kill, wipe, pause and isolate mixers and sites. Workloads are `world`, `peak`, `wifi`, `sydney-frankfurt`, plazas, and a trace with
frequent teleports and joins.

Real runs have 80 to 150 Opus players, at a load average of about 70. That needs one core for each mixer, so one run of each five
encodes with libopus at complexity 10, which gave up to three cores and several hundred migrations. Simulated runs have 80 to 800
players, 16 threads and a `--cost-scale` of 8 to 30. One such run of 40 s made 4,103 migrations.

| Commit | Runs | Seeds from | Required frames | Runs with violations in both checkers | Longest silence with required frames | Highest `failover_gap_max_ms` |
|---|---|---|---|---|---|---|
| 8321ae5 | 5 measured | 771100 | 4,791,588 | 0 | 867 ms | 1,621 |
| 8321ae5 | 5 simulated, fixed schedules | 771200 | 3,693,608 | 0 | 840 ms | 1,349 |
| 8321ae5 | 12 simulated, teleports and joins | 771400 | 6,063,638 | 0 | 593 ms | 1,165 |
| 8321ae5 | 16 simulated, drawn, `--cpu-delay` | 771300 | 9,414,478 | 7 | 1,018 ms | 1,085 |
| 281ea88 | 5 measured | 772100 | 3,855,899 | 0 | 743 ms | 1,412 |
| 281ea88 | 5 simulated, fixed schedules | 772200 | 4,155,958 | 0 | 976 ms | 1,850 |
| 281ea88 | 8 simulated, teleports and joins | 772400 | 4,251,569 | 0 | 720 ms | 1,107 |
| 281ea88 | 16 simulated, drawn, `--cpu-delay` | 771300 | 9,414,332 | 7 | 759 ms | 1,070 |

281ea88 has the last fixes. No run had a duplicate emitter, a gap over 2 s, a frame out of range or order, a wrong gain or side,
an omission without a notice, an epoch regression or a lost change. The failover gap exceeded its goal of 1,000 ms in 11 of its 34 runs.

| Finding, all simulated | Evidence | State |
|---|---|---|
| `excess_loss` after faults, outside large crowds: 771300, 771301, 771314 | 0.3 to 1.2% of frames are lost, with notices. In the first, one kill moves about 200 listeners to an idle mixer, which lags for 1.5 s without any cheer. That kill fails at cost scales 8 and 4, and passes at 2 with 3,200 players and at 1 with 8,000 | Open, a known defect. The other two were not examined |
| `excess_loss`, and up to 1,307 `pair_gap`, in `plaza-teleport` with 80 players at a cost scale of 25 | Four of four seeds, and three at 281ea88. Up to 6.5% is lost. 771303 fails without faults too, and its schedule passes with 400 players at a cost scale of 1 | Open |
| One `unreported_pair` in such a plaza, 771315 | A p99 of 187.9 ms, whose nearest estimate was 167.8 ms | Passes at 281ea88, probably by changed timing |
| One `pair_gap` of 16 frames at 6 m, 771309 | Both players are on one mixer. It starts 300 ms after the speaker's handover, and 400 ms after another mixer's isolation. A notice covers it | Open, and only at 281ea88. The cause is unknown |

| Disagreement | Verdict |
|---|---|
| 10 omissions near 40 m; a player without any emission | The new checker was wrong: it skipped waypoints inside a frame's window, and refused joins |
| One `pair_gap` each in 772104 (measured) and 771306 at 281ea88, of 25 and 22 frames, with notices | Undecided. Each starts within 30 ms of a fault or recovery of a third site, where one of the players had or had just had a second uplink. The new checker's routes omit those uplinks and unused relays |

**Local cluster.** Clients on the shared library play tones, and one listener's output is searched for them. The state directory,
a backup and two tokens come from the programs of 0.1.0. All 49 checks passed at both commits, with 600 further silent clients that
kept two cores active, and at 8321ae5 without them too.

| Check | Result at 281ea88 |
|---|---|
| Settings, members, 304 sanctions, secrets, tokens and the backup of 0.1.0 | Unchanged, and enforced |
| Decoding by Debian's libopus | Levels are within 0.4 dB of the curve. The ears differ by 12.2 dB at each side, and swap when the listener turns |
| Beyond the range; another instance | Silent |
| Mute, kick, ban, second login | Silent within 135 ms. They last through a killed mixer, a wiped site, a paused mixer and a kill of every process |

One earlier run failed 23 checks, because the script drove the audio of 400 clients from one thread and fell behind. Pushing and pulling
at a third of real time reproduces that without a crowd: speech is then heard up to 3.6 s late. The library requires the device's pace.

Not checked independently: the delay goals, the grounds for refusals and `stale_position`, the notice share, disclosed speakers, blocks,
the samples of recorded runs, which cipher is used, TLS, and several hosts.
