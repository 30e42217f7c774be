# Random fault schedules

The goal was no violation in 10,000 simulated schedules (the sweep of `docs/simulator.md`). No schedule
or workload changed, and one check became stricter with the third set of fixes. Other changes landed between these runs too.

| Simulated runs | Before | After |
|---|---|---|
| Seeds 1-1,000 | 27 fail | 5 fail |
| Seeds 1-2,500 | | 9 fail |
| Seeds 2,501-3,500, which no fix had used, before the last two fixes | | 7 fail |
| 64 single faults: 12 sites, 200 players, kill, wipe, pause, isolate and delays of 60, 150 and 400 ms, `deadline` and `min-sum` | 5 fail after the first fixes | 0 fail |

## Causes and fixes

Counts are of seeds among 1-1,000, before and after. The fixes went in as batches, so the gain of each
is known only from the seed that it was traced in.

| Class | Cause | Fix |
|---|---|---|
| `incomplete_over_2s`, 11 to 1 | A successor reported its losses while another mixer held the lease (89, 799) | It reports on taking the lease, for the last 600 ms |
| | A resumed peer was declared failed from its newest packet on; a restarted one until its restart (76, 462) | Both count from the suspicion |
| | A late subscription was reported to every listener, and for all of a peer's pause (1262, 1940) | Only to the listeners concerned; a source that kept running reports the rest |
| | Heartbeats on a relay overtook voice on a delayed path, which looked like loss | The reorder timeout adds the slowest recent transit |
| | A teleport's 0.9 s and a crash's 0.9 s joined up | A teleport has two notices, with the 100 ms between them that nobody is owed. A join looks back two round trips less |
| `late_but_played`, 8 to 0 | Asymmetric relay paths shifted the clock offset, and so the notice, by 45 ms (368) | The direct path's offset stays in use for 30 s |
| | A delay ended while a new link was measuring its offset (51) | A step waits for a second exchange; a gap is dated from the frame before it |
| `physics`, 5 to 2 | A player joined while its nearest site did not answer probes (411) | Such a site gets the triangle inequality's lower bound |
| `gap_over_2s`, 2 to 0 | The client tried dead mixers one by one (813), or went back to the isolated one (1777) | Three at once, and the evacuated one last |
| `wrong_estimate`, 2 to 0 | A frame's age overflowed at 1.64 s (831) | It is dropped with a `late` notice |
| `after_teleport`, 1 to 0 | Frames of a closed login were mixed after the next login began elsewhere (719) | Closing publishes a teleport's marker |
| `unexplained_omission`, 0 to 2 | A slow failover outlasted the mixer's fixed look-back (1091) | The client, which knows the gap, reports it |
| | With 400 ms added, a successor took a lease that it could not keep alive | No handover above a round trip of 730 ms |

## What did not work

- I first blamed `physics` on frames sent before the client's first report. Closing that hole changed
  none of the five seeds.
- Reporting a resent subscription until its acknowledgement is exact, but at 400 ms of added delay it
  made 4 of 5 single-fault runs exceed 2 s. Reverted. So on a very lossy link, a resend that is itself
  lost can probably still drop frames without a notice (2700, which passed with it).
- Dating a link's loss from the voice before the revealing packet (for 3278), and publishing the
  departure from every ingress (for 3477), changed neither seed. Reverted.

## Second set of fixes

A sweep of seeds 1-10,000 had 52 failures. These fixes addressed the 43 outside `after_teleport` and
`late_but_arrived`, and 13 of those still fail. That overstates the gain: any change of timing makes
some seeds pass and others fail. Seeds 10,001-12,500, which no fix had used, went from 16 failures to
9, measured before the last fix or two below. With those, and with `late` notices suppressed for 500 ms
after a teleport, 12 fail. The full sweep was not repeated.

| Seeds | Cause | Fix |
|---|---|---|
| 2532, 6001, 6512, 7860, 8794, 9539, 9598 | Clients moved to isolated mixers, and then tried other standbys one by one, 700 ms each | A downlink states how many sites an isolated mixer reaches, and the client moves to the largest partition |
| 3422, 3794, 4575, 4897 | A failure during a join restarted the 600 ms eviction delay | A backup runs its delay concurrently. It costs a second login announcement per join |
| 3278, 3512, 7700, 8207, 8716 | A link's loss spanned the sender's whole pause | The sender announces the pause, and the loss excludes it |
| 7423 | A resumed mixer passed an old failure on to its site, dated at exactly its resumption | The comparison includes that instant |
| 9662, after the first fix | A release overtook the client's first packet to the successor, which converted the watermark with no clock offset. The listener heard nothing from then on, without a notice | The successor waits for the client's copy (sufficient alone), and the client offers only a successor that has answered |
| 422 | The holder died with a loss notice pending | Its packets flag that, and only then does the client look back 800 ms. A loss that the holder has not noticed yet remains uncovered |
| 298, 3925 | The lease used the minimum round trip, so it lapsed when a delay began | It uses the latest sample too. With 150 ms added to one mixer (200 players, one run, all changes) the failover gap rose from 341 to 458 ms; at 60 and 400 ms it did not change |
| 5549, 8335 | A gap was dated from one frame with a clock offset 18 ms wrong | The median of the spurt's frames dates it |
| 2700, 10628 | A mixer confirmed a loss after it had released the listener, and told nobody. The guess about a retransmitted subscription was wrong | It reports the part before the release. Alone, this fixes both seeds. It makes 1522 fail again, which had passed by timing |

390, 510, 920, 3472, 3487 and 9648 pass without a fix aimed at them, so their causes may remain.

## Third set of fixes

Seeds 1-10,000 had 26 failures, half of them `incomplete_over_2s`. [spurt-records.md](spurt-records.md)
has the redesign that removed that class. The blanket notices had also hidden other faults.

| Seeds | Cause | Fix |
|---|---|---|
| 624, 3477, 3807, 5252, 5391, 7027, 7211 | All were second logins at another position. The old login ended only after a handshake and a batch, and published no departure | A probe's generation is passed round its site at once, and an eviction publishes the departure |
| 2971, 8739, 9295, 9366, 23217 | The client withdrew a successor that already had the release, and then asked for it again. It resumed under the same token with no cursors | Losing the listener role releases the token, and the client keeps an offered successor |
| 7447, 10664, 23064 | A link's first exchange straddled a delay change, and the offset converged on the error | The second exchange replaces the first, and a confirmed step is allowed at any time. A majority of a speaker's frames dates them |
| 103602, 41605 | 40 ms of jitter on a link with 4 packets a second gave an offset 15 ms wrong | New and jittery links send 25, and notices wait until a link is 700 ms old. The wait alone fixed no seed |
| 9662, 109459 | Under such jitter, converged offsets stepped by 10 ms, and new links kept a bad first sample | A converged offset steps only on a round trip as short as before. A new link follows its estimate at once |
| 6512, 202667 | The first mixer to attach was the isolated neighbor of the one just left | The reply to a Hello states isolation |
| 1484, 8080, 43881 | Waiting for a fresh answer took longer than the lease | Spare links stay polled, and leases are 70 ms shorter meanwhile |
| 61083 | Two mixers extrapolated a listener from before and after a turn | Cursors allow for any direction |
| 3277, 9463 | A second handover forgot what the first holder had played; a successor played frames just reported as lost | Spurt ends and cursors include both |
| 6939 | A loss query arrived while the lease had lapsed | Any listener's query is answered |
| 404779 | The harness misdated mixes after a restart drew a clock 2.3 s behind the old one | The simulator draws again |
| 897, 920, 23238 | A client that joins during a delay knows no lower one, and blamed physics | The mixer subtracts what it has seen added to that site |
| 368, 10947 | Listeners stayed on a mixer with 85% loss | Over 50% counts as isolation |
| 9149, 21543, 31342 | Grants to mixers that had died too, each costing a lease | Spare links, a fresh answer before a grant, and three join backups, all only after a failure |
| 20156, 23116, 30494, 10628 | Frames at a teleport within earshot fell between two notices, or were overtaken by it | The engine is told of teleports. An overtaken frame is published from the old pose. A handover passes on open spurt ends |
| 103394 | A pair that rode along the edge of the range got `late` for every other frame | Velocities decide whether the frame was owed. One that was is played if poses under 200 ms old allow it |

Failures in sweeps at successive stages: 20 of 20,000; 9 of 5,000; 4 of 10,000
(1-10,000); 4 of 10,000 (from 300,000); 2 of 10,000 (from 400,000). In the end seeds 1-10,000 pass, and 3 of the
10,000 unused ones from 500,000 fail.

What did not work:

- I expected to need the login and state version in every pose. Two explicit calls and a new spurt at each
  teleport replaced the distance test and both time windows, with no change to the voice format.
- Restarting the clock estimate until two exchanges agree within 6 ms never settles under 40 ms of jitter
  (3472, 9662).
- The first version of spurt records passed 600 fresh seeds with one failure, and then failed 9 of the 112 seeds in the
  regression list. That list is by far the most productive workload.
- In one version the pose before a teleport was recorded after the new one had been applied. A handover in
  the next 500 ms then repeated frames (103218).

## Fourth set of fixes

Eight seeds were open. Five were gaps, which [standby-selection.md](standby-selection.md) covers, and
[notice-dating.md](notice-dating.md) has the wrong `late` notices. The others:

| Seeds | Cause | Fix |
|---|---|---|
| 403335 | The listener's mixer knew of a second login, but waited for the old ingress to publish the departure | It applies the login to its buffered frames |
| 501287 | A gap was reported when its end fell due, a few slots before the listener's next mix. A handover in between passed a cursor from before the gap | The cursor skips a reported gap |
| 742653, 746355, 764534 | The only probe of a second login to the old one's site was lost, or met a restarting mixer | Tokens list two mixers of each site. It costs one more probe per site and join |
| 734750 | Two players stood 40.000004 m apart, which rounds to 40 in `float` | Distances within 1 mm of the range are compared in `double` |
| 749341 | A jitter estimate from a delay 2 s earlier held a spurt's first frame until its pose was stale | That frame waits at most until then |
| Real partition of 2, 2 and 1 sites | Clients had no reason to prefer one of two equal partitions | The site mask breaks the tie |
| Real 30-minute run, seed 33 | `lost_change`: a removed member was present at the end. The load test has one writer per controller, and it removed a member 12 writes after adding it, acknowledged or not. A controller was isolated for those 3.2 s. I infer that its addition was still pending; the run kept no log to prove it | The load test removes only members whose addition is acknowledged |
| Real 30-minute run, seed 34 | Only two mixers served while etcd had no quorum, and a token listed their neighbors | Two addresses per site |
| 911217, 873035, 2023330 | A loss was confirmed after the listener had turned, teleported or left the range | The range test allows for each |
| 773106 | A pose of 198 to 200 ms was excluded as stale, but reported as `late` | Both use one threshold |
| 2010693 | A spurt began 40 ms after the last one, and replaced its lost last frame before the repeat | The repeat follows after 35 ms |
| 1405662, 2028013 | A loss query held only the last gap of each speaker, and took a clock correction for a gap | It keeps pauses, and needs a gap between mixes too |
| Partition, then teleport | A teleport erased the speaker's spurt history | The next holder reports it at the old position |
| Partition, then leave | Nobody on the listener's side learned of the last frames | A leaving client sends its spurt ends to its standby |
| 2309658 | A standby that had been a listener during a teleport kept it pending, and later took a handover's gap for part of it | It ends with the role |
| A real mixer that lagged 300 ms | A mix was withheld at the end of its lease, too long ago for a notice. Read from the record, and not reproduced | The notice is dated from the mix, and waits for a renewal |

Seeds 873035, 911217 and 1405662 need other options than the regression list has, so scripted tests cover them.

### A joining speaker

`city-loss` on seed 31 had a failover p99 of 936 ms (simulated). The three slow listeners were served again
after 330 to 450 ms, but a neighbor had joined 11 ms before the fault and talked at once. A client withheld its
voice until its first grant, in case an older login was still speaking. No shorter fixed wait would do: the gap is about
400 ms plus that wait. So the client now speaks once attached, and `StreamArbiter` applies the wait only where two
streams really meet.

Three first versions were wrong:

- Dropping the old stream as soon as the new login was known made 12 of 12,000 seeds fail with `late_but_arrived`,
  because the probe overtakes the last frame.
- Frames from a link with one exchange were misdated (711305). They now cause no notice, as none is owed.
- A successor skipped a stream whenever it had a cursor for another one, which lasts 2 s (791960). The
  predecessor now names the speakers concerned.

### Sweeps

| Stage | Seeds | Failures |
|---|---|---|
| Before | 20,000 from 600,000 | 7 |
| `StandbySelector`, early speech | 12,000 from 700,000 | 13 |
| Alternates, no dropping of the old stream | 16,000 from 720,000 | 3 |
| Short leases | 20,000 from 740,000 | 6 |
| Longest lease 800 ms | 20,000 from 760,000 | 3 |
| Clock fixes, two addresses per site | 20,000 from 780,000 | 1 |
| Spurt records without a vote (7098959) | 30,000 from 820,000 | 2 |
| b2fc79c | 30,000 from 2,000,000 | 6 |
| 273ab54 | 30,000 from 2,300,000 | 3 |
| With the three fixes that followed | 30,000 from 2,400,000 | 4 |

The last five sweeps had one gap in 140,000 seeds. The goal of no failure in 30,000 is missed.

Real runs of 30 minutes with 300 players: before, each of seeds 32 to 35 had violations. With the new standby selection, only 34 did.
At b2fc79c, 32 and 33 are clean, and 34 is not.

## Fifth set of fixes

The first seven rows were also run without the changes of timing, so their seeds pass by the fix and not by chance.

| Seeds | Cause | Fix |
|---|---|---|
| 2426354 | A listener teleported within earshot, and the lost start of a spurt was taken for a pending subscription | The departure pose alone decides that |
| 2323231 | An overtaken frame carried a later pose, and so seemed to have just entered the range | Its pose is extrapolated back |
| 731613, 2400865 | The listener left while a loss query was pending. The bots also discarded notices from the leave on | The client reports those speakers as it disconnects, and the bots record that |
| 2022300 | Delays were estimated with a new link's clock offset | They are checked again once it has settled |
| 2428180 | The offset counted as settled while a step awaited confirmation | It does not |
| 2008512 | An offset error of 3.7 ms hid a p99 of 150.75 ms | Reports start at 144 ms instead of 147. False reports rose from 0.2 to 0.5% on real processes |
| 4101735, 4101846 | Frames evicted during a lapse were counted at their normal spacing; a turn falsified an extrapolation | Half the spacing while the delay shrinks; the poses of neighboring frames |
| 2321118 | Both probes of a second login were lost | First probes are repeated after 50 ms. A site's second mixer supplies samples, which saves as many confirmations |
| 2412831 | Each young link added a loss allowance of 40 ms | It starts from the client's other links |
| 3033889 | A planned standby 420 ms away replaced the successor in mid-evacuation | The successor stays |
| 3413203 | After a failover, the interim standby was in the failed site | Not for distant clients: 340 ms earlier |
| 3390611 | The lease that ends with the failure timer lapsed for 320 ms, before any voice had arrived | Only joins use it, which need no voice. Without it, 101462 fails |
| 3389887, and `peak` seed 33 | The only speaker stood at 39.94 m, over 200 ms from the listener's mixer. We had called that a physical limit, but a site between the two has fresh positions of both | A term in placement. `world` with 200,000 players misses 1.76% as before |
| 773106, then 3728304 | A frame that a teleport overtook had an old pose. The first fix made that pose too new for the teleport's marker | It advances by at most 10 ms |

### Crowds

No sweep had had over 32 voices. `--scenario plaza --players 100 --seconds 15 --mixers-per-site 3` failed 14 of under 1,000 seeds,
whereas 12 sites, `sydney-frankfurt` and runs of 60 s failed once in over 3,500.

| Seeds | Cause | Fix |
|---|---|---|
| Ten, such as 3133331 | An uncrowded mix overtook the crowd's last updates, and ended their runs too late | The mixer ends a crowd with an update |
| 3115288 | Of two frames that start in one dropped mix, the first had an empty run | It lasts 1 µs |
| 3115409 | A spurt record counted as sent to a mixer that then restarted | It is repeated in a new session |
| 3216066, 3216096 | A relay with 60% loss stayed in use | A penalty |
| 3220085, 3220092, 3115200 | A path failed over 600 ms before the holder | The holder flags that, and the notice reaches back to it |
| 4101118 | Probably a frame overtook its teleport | The next packets repeat the signed state |

| Rejected | Result |
|---|---|
| A loss query for the speakers who had stopped in a crowd | Fixed neither target, since a cheer's end exceeds its 32 entries. Two other seeds failed |
| Looking back 1.2 s after any path failure of the last 2 s | No omission in 3,000 seeds, but 17 with `incomplete_over_2s` |
| Looking back 450 ms instead of 600 | Two fewer such seeds, and an omission (4300442). A missing notice is worse than a long one |
| Refreshing a listener's site delays each second | No effect on 3507132, whose route is fixed at the start of a run |

| Stage | Small world | Plaza |
|---|---|---|
| The first fixes | 3 of 47,500 | 14 of under 1,000 |
| Crowd updates | 3 of 40,000 | 6 of 2,400 |
| Leases, relays and placement | 3 of 48,000 | 20 of 3,000, with the rejected look-back |
| 3105240 | 0 of seeds 1-10,000; 3 of 20,000 | 3 of 2,400 |
| 5b30d0d | 0 of seeds 1-10,000; 1 of 10,000 | 4 of 500 |

So the rate in the small world has hardly fallen: each sweep finds other causes.

One of four real 30-minute runs made between these fixes had 88 wrong refusals, with about 200 listeners on a mixer of one thread.

## Sweeps under the revised checks

The checker now judges lost audio directly, so these counts cannot be compared with those above.

| Commit | First seed | `--random-faults`, of 30,000 | `--random-conditions`, of 10,000 | Crowd, of 3,000 |
|---|---|---|---|---|
| 28197ad, with watermarks, safe overload and the new buffers | 10000000 | 196 | 966 | 172 |
| cc09b90 | 50000000 | 20 | 275, or 95 without the physical limits | 22 |

Part of that fall is the checker's. It had inferred routes and arrivals that it now reads on the simulated wire, which cleared
about 150 seeds. [jitter-buffers.md](jitter-buffers.md), [stale-frames.md](stale-frames.md), [completeness.md](completeness.md),
[losses-at-transitions.md](losses-at-transitions.md) and [safe-overload.md](safe-overload.md) have the causes.

## Outage after four wiped sites

In 30 minutes of random faults on real processes (cc09b90, seed 82), four of five sites were wiped between 396.0 and 410.8 s,
and both mixers of the fifth were killed and restarted. From the last wipe until 420.6 s, no mixer served any of the 300 players.
All then returned without intervention. The run has 300 `gap_over_2s`, 560 `pair_gap` and one `excess_loss`,
and an `unjustified_notice` at 1,627 s.

The last wipe ended the only mixers that had a map, and the restarted ones waited for etcd to replace its wiped members.
[map-replication.md](map-replication.md) has the schedule that reproduces it, and the fix that was removed again because it broke promise 1.

## Sixth set of fixes

Each sweep used new seeds, and all figures are simulated. A cell has the seeds with a violation other than a `gap_over_2s/limit_*`.

| Commit | First seed | `--random-faults` | `--random-conditions` | Crowd |
|---|---|---|---|---|
| f04b8fa | 70000000 | 2 of 12,000 | 12 of 6,000 | 2 of 1,500 |
| dc81d70 | 71000000 | 1 of 18,000 | 19 of 10,002 | 7 of 3,000 |
| f31c5ea | 72000000 | 0 of 12,000 | 22 of 10,002 | 9 of 3,000 |
| df0310c and one placement fix | 73000000 | Not run | 8 of 5,000 | 4 of 1,500 |
| b9f2bb8, the first with several cores | 74000000 | At least 5 of 2,500 | At least 24 of 2,500 | Over 80 of 750 |
| fd2a234 | 75000000 | Not run | At least 12 of 2,500 | Only `disclosed_speaker` |
| c12945d and two client fixes | 76000000 | 1 of 2,000 | 21 of 3,500 | 2 of 600 |
| 7693768 | 77000000 | 3 of 6,000 | 15 of 4,000 | 2 of 1,000 |
| 11b02f0, with the margin that was reverted | 78000000 | At least 1 of 4,000 | 23 of 4,000, or 11 without `fresh_position` | 1 of 1,000 |

The goal of a clean sweep is missed. As before, each sweep finds other causes at about the same rate. Seeds below are of
`--random-conditions` unless marked.

### Wrong answers

| Seeds | Cause | Fix |
|---|---|---|
| Crowd 72001541 | An isolated holder played a speaker's new login. Its successor resumed the old login at a cursor, out of order | The resume point drops that cursor |
| 74000275 | A listener teleported during its migration between cores. The target moved a frame that another listener had already heard | Only speakers near the listener are rescheduled |
| 76000448 | The same repeat, where the speaker had teleported and its next frame had been heard at the destination | No rescheduling across a teleport |
| 76002130 | A speaker left its mixer, which crashed before it had listed the last frames. The failure's marks covered only cells that still had its players | A listener reports the unsettled time of each source that it had in reach |
| 72001417 | A mixer had unsubscribed, so it missed a teleport, and played the old frames in a new listener's backlog | Markers go to a stream's recent recipients. A broadcast to all mixers was rejected, because its cost grows with the cluster |
| 75001738 | A throttled client's teleport reached a former second uplink late, which kept confirming the old position. Inferred from the marker's arrival | It is sent at once |
| 71001996 | A spurt began 40 ms after the last one and replaced the repeats of its lost last frame, which got no notice | Each frame states the pause before its spurt |
| Faults 70007611 | The same ambiguity the other way: a pause before a teleport was reported as loss | The same. It replaced the distance test for teleports |
| 71009318 | Frames that a faster uplink had overtaken looked like a microphone block, so one played 0.3 ms past the limit | Two block intervals bound that wait |
| 72004591 | Our own regression, from the passenger fix below: a listener's first pose is that of its signed state | That pose admits no frame |

### Gaps and lost frames

| Seeds | Cause | Fix |
|---|---|---|
| 50001386, 70000516, 70001388, 70001833 | After a failure in a join, the lease ended with the failure timer. Beyond about 300 ms of round trip it had expired on arrival, so a healthy holder failed too | That lease is deleted. It was added in the fourth set for one seed |
| 50001386, 50001826 | A throttled holder's backlog lengthened its last lease | A join leaves a backlogged holder. That alone did not fix 50001826, whose join ended during the failover |
| 70003108 | A holder with 1 s of round trip was renewed for a whole lease after its last emission | No renewal beyond the sustainable round trip |
| 72000315, 72000654, 72007905, 72009352 | Clients stayed on a starved holder: each new plan restarted the evacuation, an isolated standby was not replaced, and probably an overdue packet of the standby caused a renewal | One rule for each. Only the scripted test shows their effect, because the seeds had changed by then |
| 71004909, 70001487 | In a distant join, a handover's conditional lease and the standby's late subscription delayed a failover | Both removed: 2,227 ms became 2,038 in the first seed, and the second did not improve |
| 72001215 | A mixer restarted during a join, and counted the wait for an extended lease from its first packet | The client states its age |
| Crowd 72000398 and 72000465 | A frame that had waited in a deep buffer was judged by the newest pose, after the pair had separated | The oldest fresh pose. Only a unit test shows the effect |
| 72001740, 72002277 | The only speaker walked along the edge of the range, or stood 1 m inside it on a slow link | Placement tests the radial speed. Counting all pairs within 2 m cost 0.07 points of `pair_miss_percent` (`world`, 1,500 players, five seeds). Limited to each pair's own margin, it costs under 0.001 |
| 71002473 | Two passengers at 70 m/s, on a route of 400 ms: the speaker's stale pose was 25 m behind the listener's new one | Any listener pose of the last 200 ms may admit a frame |
| 71002907, 71005928, 72008083 | Jitter of 50 to 70 ms reordered mixes by over a frame, which the client took for a change of route | The tolerated span grows with the observed one |
| 71000699 | A second uplink stopped forwarding in mid-spurt when jitter made its clock suspect. Inferred from the frames that it skipped | It finishes the spurt |
| Crowd 71000250 | A new uplink saved 320 ms, more than its deferral | The deferral is at least the holder's round trip |
| 71005759, crowd 71001480 | Clock corrections only raised a reported delay, and not in crowds | Both directions, and crowds: 32 wrong estimates became 5 in the second seed |

A real `city-loss` run of 20,000 players had four single frames without a notice, on long routes just after the site's restart. We guessed at a clock error,
and widened `stale_position` notices by 40 ms each way. Five simulated runs of 5,000 players had no such frame with or without that, and the next sweep had
12 seeds with `fresh_position`. Reverted, and those omissions are untraced.

Four causes were the harness's. It had counted only failed holders that emitted (50004081), judged a frame by its speaker's position before
a teleport during its capture (71003687), left a speaker's previous holder off the route (70000331, 70001010), and drawn a third clock near a mixer's first (faults 70003682).

## Gaps that physics forces

About 0.8% of the `--random-conditions` seeds have one. These are all of the 3,500 from 76000000, with the checker's evidence in ms.
The checker classifies them from ground truth. We did not trace them one by one.

| Limit | Seed (gap, evidence) |
|---|---|
| A join, with the shortest round trip | 76000165 (2510, 633), 76000733 (2353, 428), 76001201 (2532, 750), 76002356 (2258, 586), 76002684 (2426, 520), 76002753 (2524, 599), 76003275 (2035, 566), 76003339 (2494, 463), 76003571 (2348, 449), 76003939 (2547, 708), 76004067 (2505, 572) |
| A failover, with the shortest round trip | 76000615 (2199, 578), 76001372 (2177, 638), 76002583 (2920, 609), 76002625 (2335, 678), 76003448 (3161, 851) |
| Three failed holders, with the shortest round trip | 76002544 (2007, 581) |
| No fresh positions, with their age at the best site | 76000180 (3160, 275), 76000182 (5796, 311), 76000369 (2174, 284), 76000545 (2180, 254), 76000566 (4160, 292), 76000655 (2140, 367), 76000763 (2437, 388), 76000872 (2052, 272), 76001033 (2199, 299), 76001185 (2572, 230), 76003528 (2496, 207) |

A limit applies to each, but need not force the whole gap. Of seven that we examined at dc81d70, each had a second fault, a fault during
the join, or stale positions after the failover. In 71007529, leaving an isolated holder by a handover cost 755 ms, which a deferred grant might shorten.

## Open

| Class | Seeds | Evidence |
|---|---|---|
| `covered_share` at the boundary of a second | 6 of the 19 failures at dc81d70, such as 71001291 and 71008697, and about 1 in 800 crowd seeds | In the five that we traced, the notices are true, but their bounds on three clock offsets or on a lost mix's frames reach 9 to 100 ms into a second without loss. These runs judge only 0.4 to 30 s of listener time in all |
| A holder fails during a join, below 400 ms of round trip | 71001276, 71004909, 72000823; with two holders, 71006968 and faults 76001548 | The load test keeps an unreachable mixer in the map, so each join waits 1,162 ms for an extended lease. With a failure at that moment the first packet needs 1,252 ms and two round trips, and speech a subscription more. We found no sound way to skip the wait for a dead mixer |
| The replacement of a failed holder is starved | 75000376, 75000627, 75000712, 75002340 | The client takes up to 0.9 s to tell starvation from a burst, and then waits for a long lease. Leaving any backlogged new holder would also move the listeners of a lost site twice. Not tried |
| The only speaker is at the edge of the range, with stale positions | 71008649, 72005803 | A site with fresh positions exists, by 1 ms in the first seed. In the second, the move took 3.3 s after a teleport |
| A new link's clock offset is wrong | Crowd 71001480 and 73000080; 77000769, with 12 ms on a relayed route; probably 73004111 | By half of a delay that began or ended in its first exchanges: 58 ms in the second seed, which put a speaker 4 cm out of range |
| A holder fails before it has described a crowded mix | Crowd 70000407, and probably 71002008 | Two late frames decide the p99, and the client never learns whose they were |
| Confirmations of a stale position lapse | 72003055, 73000377 | They arrived 30 ms apart over a throttled relay, or stopped at a crash, and are valid for 20 ms |
| `arrived_in_time` with a position at the limit | 72000916, 72006297 | The mixer's position was stale, and the checker's estimate of it was not |
| A lossy relay stays in use for over 500 ms | Probably crowd 71000414 | The checker assumes that it was left by then |
| A fast listener passes a speaker whose frames are held up | 77000089 | At 65 m/s it was beyond the notice margin when they arrived, 500 ms old. Reporting every such frame would also report each passenger on a long route |
| A starved mixer's core mixes while another has a teleport unread | 75002951. 78004395 is a later `after_teleport`, not traced | On a short route, the absence of a marker counts as a confirmation |
| Not traced | 72003959, 73001538, 75001722, 76002797, 76002893, crowd 72000148, 72000748 and 74000771, and most of the last two sweeps | |

## Full sweep of f5d25a1

30,000 seeds of `--random-faults`, 10,000 of `--random-conditions` and 3,000 with a crowd. Seeds are offsets from 120,000,000, and none was traced.
Another 86 seeds of the second family have only `limit_*` gaps, by the checker's classification.

| Clause | `--random-faults` | `--random-conditions` | Crowd |
|---|---|---|---|
| `covered_share` | 18, such as 530, 630, 1417 | 10, such as 1202, 2154, 2707 | 6, such as 937, 983, 1682 |
| `arrived_in_time` | | 1920, 6422, 7665, 8799, 8973 | 170, 1230, 1617, 1646 |
| `consecutive_frames` | | 196; 2746, with `excess_loss` | |
| `no_required_frame` | | 221, 2403, 3145, 5715, 5773, 8264 | 1066 |
| `no_emission` | | 2106, 4057, 6563, 6803 | |
| `wrong_estimate` | 20611 | | 1055, 1480 |
| `fresh_position` | | 6813 | |
| `after_teleport` | | | 297: 200.5 ms after a listener's teleport, while one mixer received no peer's packets |
| `unexplained_omission` | | | 2281: 1,163 frames, after Washington restarted as its link to London was cut |

Without `covered_share`, 28 seeds fail, against 107 at cc09b90. That clause rose from 30 seeds to 34.
