# The failover storm (K8, K27, K29)

Model-run load tests on many hosts [collapsed for good](scale.md) once the paths to the mixers were saturated.

## Search on 120 processes

Method: `city-loss` with 120 mixer processes in one network namespace on 17 cores. All players join within 2.5 s. The busiest city is killed at 25 s and restarted at 33 s,
of 70. nftables sends each site's incoming packets through one `htb` class. The limits were to be multiples of an unlimited run's rates.

| Players | Cores that the mixers got | Delivered (%) | Failovers | Emulator's drops |
|---|---|---|---|---|
| 400 | 4.6 | 0.3 | 20,275 | 2.9 million |
| 100 | 2.9 | 0.9 | 9,322 | 0.5 million |

Both unlimited runs collapsed, before the fixes, and are invalid: builds shared the cores, and 12 nearly idle mixers had needed 0.64 of one.
Both had `served_old_map`. The second also had two `duplicate_emitter` violations and a voice from 46.8 m. It kept no record, only a report.

### `duplicate_emitter` (part of K12, fixed)

The clause was `stale_token`. One mixer sent to two listeners 17 us apart, 34 and 30 ms after their successors had begun. That fits one `sendmmsg` call that was preempted
between its messages. Run 2 below reproduced the violation and traced it to that cause: these were real late packets. [The pause race](pause-race.md) has the fix and the test.

### The voice from 46.8 m (not traced, not seen again)

The clause was `distance`. The regenerated trace confirms the distance, and neither player teleports. The listener moves at 11 m/s, and its position of about 3 s earlier
is in range of the speaker's. So is the speaker's path if extrapolated for 3 s past a turn. A late send of 30 ms explains neither, nor does the load generator's worst delay of 1.3 s.
By reading, the likely cause is that a position bound from another mixer gave an old position the current time, which 3a8561c changed after this run.
That is a guess. None of the eight runs below had `out_of_range` or `served_old_map`.

### Runs with the fixes

Every run is listed. All have the fixes of the next section, and runs 3 to 8 also that of the send call. The load test had 4 cores in runs 1, 2 and 4, and otherwise 7, which left 10 for the mixers.
Limits are multiples of each site's mean rate in run 5, about 9,800 packets a second, with queues of 400 ms. Other jobs used the same cores during runs 1 to 4 and 8, and the end of run 7.
A run is valid if the load generator is at most 5 ms late at p99. That figure saturates at 100 ms.

| Run | Players | Limit | Late at p99 (ms) | Delivered (%) | Failovers | `duplicate_emitter` | `gap_over_2s` | `pair_gap` | `out_of_order`: `mix`, `old_frame` |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 30 | None | 100 | 97.1 | 39 | 0 | 0 | 27 | 126, 0 |
| 2 | 100 | None | 100 | 50.3 | 6,173 | 9 | 386 | 1,440 | 1,554, 0 |
| 3 | 20 | None | 100 | 60.8 | 731 | 0 | 16 | 363 | 276, 0 |
| 4 | 100 | None | 100 | 69.5 | 2,633 | 0 | 44 | 1,362 | 866, 335 |
| 5 | 50 | None | Valid | 100.0 | 10 | 0 | 0 | 0 | 32, 0 |
| 6 | 50 | 1.3 | 71.9 | 75.2 | 689 | 0 | 9 | 634 | 1,087, 149 |
| 7 | 50 | 2 | 11.2 | 95.0 | 287 | 0 | 1 | 165 | 362, 0 |
| 8 | 20 | 1.3 | 17.8 | 74.8 | 538 | 0 | 2 | 270 | 553, 26 |

Run 2 used a build that timed its send calls. All invalid runs also had `excess_loss`, and runs 2, 4, 6 and 8 `covered_share`.
Run 6 had six `unexplained_omission` at lease changes, and two `wrong_estimate`. None of those was traced.

**No run with rate limits was valid**, so they do not show that the storm is fixed. Run 6 began and ended with the cores otherwise idle. Its queues filled after the joins and after the restart,
and the heavy drops ended within 9 s each time. But the load stayed at about 132,000 packets a second, against 105,000 in run 5, some queues reached 100 to 230 ms until the end,
and most frames stayed late. It did not collapse, and it did not recover. With 20 players the mixers still received about 110,000 packets a second, so fewer players hardly help.

**`out_of_order` with the clause `mix`**, also in the valid run. In every example that I read, the client played the mixes in sequence, and only their dates were reversed.
Run 5's record has 23 mixes that the load test saw after their successors, and so dated 1 us after them. The likely source is the `htb` queue on loopback, which any core can drain.
No run without it was made, and the load test is unchanged.

## Search in virtual time

The simulator's datagrams for mixers passed tail-drop queues: one for all, one for each site, or one for each mixer. The storm showed at once.
With 80 players, 5 mixers, 1.3 times the normal packet rate and a queue of 400 ms, the joins alone saturated the link for all 45 s.

| Cause | Fix |
|---|---|
| Clients took only lost downlink packets as evidence of congestion. A queue before the mixers drops none, and reported uplink losses even turned on repeated frames. The earlier tests put both directions into one queue | Reported uplink losses count too |
| With a queue of under 100 ms, nobody detects congestion. Repeats, probes and searches keep the load at about twice the normal rate | `SaturationMonitor`: a mixer that loses over 15% from both clients and servers reports a small backlog, which throttles its clients |

Simulated, with a mass join and a city loss, at 1.3 times the rate of an unlimited run. One seed each.

| Mixers, players, queues of 400 ms | Delivered before, after the first fix (%) | Failovers before, after |
|---|---|---|
| 5, 80, one | 71.7, 97.3 | 115, 35 |
| 5, 80, by site | 66.1, 91.2 | 130, 50 |
| 24, 250, one (1.17 times this run's own rate, with a shortage of 3 s) | 69.4, 84.6 | 283, 246 |
| 120, 200, by site | 90.6, 96.4 | 114, 122 |

The 120 mixers recovered without the fix too: servers sent over 90% of their packets. With queues of 20 and 80 ms, none of six runs recovered from 3 s at half of the rate,
and all stayed at 1.5 to 2.5 times the normal load. With the second fix and 1.4 times the rate, four of eight runs dropped nothing from 6 s after the shortage.
The others dropped 1,100 to 3,200 packets in the next 6 s, at up to 1.6 times the normal load.

**Cost.** A site that loses over 15% of all packets for another reason gets no repeated frames, and its clients search more slowly. A limit of 5% recovered somewhat better,
and was rejected for that cost.

**Tests.** `MixerLinkSaturationTest`, `SaturationMonitorTest`.

## Open: hosts without the CPU time for their mixers

`CapacityKnownIssueTest.HostsWithoutCpuTimeCauseNoLongGap` simulates 40 players on 10 mixers for 6 s, with 400 times the usual CPU costs. Admission refuses 70 to 75% of the joins.
The others have 7 to 12 gaps over 2 s and 58 to 74 failovers, in each of four seeds. At 200 times, the one seed that was run has neither. None had a voice from beyond the range.
Nothing shows that the real runs had the same cause. No fix was tried for this test; [busy-hosts.md](busy-hosts.md) and [cheer-capacity.md](cheer-capacity.md) have failed attempts against such failovers.

## Wrong mixes while a queue stands (K8, K10)

The same simulations reproduce `served_old_map`, `old_frame`, wrong estimates and gains, omissions without a notice, voices from beyond the range (41.2 m in the examples)
or after a teleport, and a few repeated frames. In the first row, the first fix left no old map or wrong range, and 455 of 5,427 old frames. A lasting shortage keeps them.

By reading, not traced: [a constant queue counts as a route](held-packets.md), and a link that opens behind a one-way queue has a clock offset that is wrong by half of it.
Neither end can tell that from a longer, symmetric route. [A later entry](standing-queue.md) traces them and fixes the repeated frames.

Random loss no longer throttles clients: see [its entry](random-loss-throttling.md).
