# Who may refuse a join, and what a join costs

## Failovers at the limit of attachments (overload-2)

A failover displaced a standby, but other failovers' candidates were exempt for 2 s. With two survivors, each client opens a link to both, so they took every slot and the rest were refused (by reading).
Displacement is deleted: failovers may exceed the limit by as much again. That is simpler, and a standby now costs little. `DisplacementTest` replays the original trigger unchanged.

## Refusals without load

| Cause | Evidence (simulated) | Change |
|---|---|---|
| A loaded mixer's measured join limit falls below its listeners. Peers took that for failovers in the reserve, and withheld their own room | A trace of `MeasuredCapacityStopsJoins`: a mixer at 62 to 67% refused with 98 of 150, beside two with 210 of 158 and 137 of 101 | A balance is negative only against the configured limit |
| In a full cluster, all standbys gather on the last mixers with room, and reach their limit of attachments | `JoinsReachDistantMixersWhileTheNearOnesAreFull`: refusals with 1 listener of 10 | Joins may exceed that limit by half |
| A momentary queue refused probes and Hellos for 2 s | By reading | 500 ms |
| Three full mixers with stale advertisements referred a join to each other. The client waited out 2 s, and told the game nothing | 12 joins without a mix or a refusal for 9 s | A referral's retry is 1 s |

Two fixes for the last one in the client failed. Treating a referral to a mixer in backoff as none ended ordinary joins early: 7.3% stayed refused in `JoinsReachDistantMixersWhileTheNearOnesAreFull`.
Doing so only if no known mixer could admit left 0.3%.

That retry was removed again for its cost, so the stale referrals are open: a distant join returns to the near mixers, and can use up its referrals. One of 330 then stays refused in that test. Three variants that shorten only a young join's retry
each failed either that test or `HostsWithoutCpuTimeCauseNoLongGap`. The client should instead report `overloaded` by a timer, and keep its referrals.
Reporting it at a referral to a mixer in backoff, while the join goes on, failed both.

A queue of return times, spread over up to 10 s, was rejected on paper. A mixer cannot know when its saturation ends, and a join must not stay refused for 2 s while any mixer has room.
So retries stay short, the client spreads them, and a token bucket bounds what a saturated mixer admits.

## What a join costs

A profile of real processes (24 mixers, 4,000 joins, ten cores; invalid, because the host lost too much CPU time) was flat. The largest function of ours was `KickTracker::StoreToken`, with 1.7% of the mixers' media threads,
because each probe stored its token again. It now returns after one lookup. A join then sent about 38 probes and 14 Hellos, and all of them pass the first core.

The floor is therefore datagrams: at an estimated 10 us for each received and answered one, 12 probes, 2 handshakes and about 10 packets until the first mix take 0.25 ms, or 0.17 cores at 670 joins a second.
Answering probes on other cores was not built: those sleep until they have listeners, and have no keys or view until then. It is the next step if the first core fills in a full-size join.

## Joins looked like a slow host

With 30,000 players on 36 mixers on real hosts, empty mixers refused joins in the first second. The cost model priced no handshake. On one host (measured and valid: 2,400 joins, 4 mixers), a mixer's CPU time went from 0.9
to 2.4-2.8 times the modeled one during the joins, at about 0.5 ms for each. Above 2, the join limit falls, and above 4 the mixer closes as degraded. We infer, without a trace, that the slower hosts passed both.

The model now has 12 us for each Hello and 100 us for each new attachment, estimated from that run. In a second run the ratio was 0.7 to 1.0 in the first 0.6 s, and later reached 2.3, but that host lost 3 of its 10 cores to steal.
Charging those costs in the simulator too failed three more tests of overload, whose costs are multiplied by 5 to 27. So it does not charge them, and a simulated mixer looks faster than it is while players join.

## Referring a surge to its owners

A join starts on any mixer of its site, subscribes there, and then moves to its owner. A referral avoids that, but was given only by a mixer over 50% busy.
The commit "Refer a surge of joins to their owners" also gives it beyond 4 joins a second, to clients under 300 ms old.

| `stampede`, 4,000 players, 60 mixers, seed 902 (simulated) | Busy mixers only (kept) | Also in a surge | And the client prefers the referral |
|---|---|---|---|
| Handovers | 2,267; 2,256 | 1,776 | 1,770 |
| Packets between servers in the busiest second | 333,000; 306,000 | 279,000 | 241,000 |
| Join p99, ms | 1,074; 1,074 | 1,239 | 1,239 |
| Pairs missed, % | 2.20; 2.25 | 2.52 | 2.74 |

The last column and the second figures of the first are from after the removal of dormant subscriptions. The mixers were far from busy, so the saving bought nothing, and it was removed.
The remaining handovers were not traced. It deserves another trial at full size, where the handovers compete for CPU time.

## Stampede

Simulated with CPU delays, 12,000 players on 12 mixers of 16 threads, seed 901, before the bounded client: no violation, no refusal, joins of 1,057 ms at p99. The busiest mixer took about 950 joins in one second.
The simulator prices handshakes too low, and the one run on real processes was invalid.

`city-loss` with 3,000 players on 120 mixers, simulated with CPU delays for 18 s, seed 904: no violation, a failover gap of 493 ms at p99, and a packet peak of 1.2.
`failover_refused_by_attachment_limit.py` passed three of three runs on real processes.
