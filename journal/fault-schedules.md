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

The cause was not traced. The hypothesis is that the last wipe ended the only mixers that had a map, and that the restarted ones
waited for etcd to replace its wiped members.

## Open

Failing seeds of cc09b90 by clause: their number, and the first three. A seed can have several clauses. None of these was traced.

| Clause | `--random-faults` | `--random-conditions` | Crowd |
|---|---|---|---|
| `excess_loss/unexcused_frames` | 1: 50009010 | 15: 50001040, 50001826, 50002551 | 6: 50000005, 50000549, 50001215 |
| `gap_over_2s/limit_position_age` |  | 25: 50000142, 50002153, 50002312 |  |
| `gap_over_2s/limit_round_trip` |  | 172: 50000055, 50000098, 50000164 |  |
| `gap_over_2s/no_emission` |  | 20: 50000583, 50000649, 50000860 |  |
| `gap_over_2s/no_required_frame` |  | 9: 50002093, 50002448, 50005609 |  |
| `out_of_order/old_frame` |  | 2: 50005072, 50006454 | 1: 50002580 |
| `out_of_range/after_teleport` |  | 1: 50001386 |  |
| `pair_gap/arrived_in_time` | 5: 50009163, 50011633, 50018158 | 18: 50000323, 50000404, 50000471 | 7: 50000549, 50000676, 50001080 |
| `pair_gap/consecutive_frames` | 4: 50014320, 50015953, 50019708 | 19: 50000290, 50001019, 50001036 | 7: 50000549, 50001212, 50001215 |
| `unexplained_omission/during_fault` |  | 1: 50007339 |  |
| `unexplained_omission/listener_lease_change` |  | 5: 50000042, 50005772, 50006569 |  |
| `unjustified_notice/covered_share` | 9: 50001094, 50003084, 50008418 | 15: 50000614, 50001081, 50001241 | 6: 50000303, 50000381, 50002016 |
| `unjustified_notice/fresh_position` | 1: 50008057 |  | 1: 50000677 |
| `unjustified_notice/physics` |  |  | 1: 50002086 |
| `unreported_pair/no_notice` |  |  | 1: 50001634 |
| `unreported_pair/wrong_estimate` |  | 2: 50004212, 50004836 | 1: 50001634 |
