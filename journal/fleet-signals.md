# Signals for operators: measured misses, histories and advice on capacity

Half of the players were refused for five minutes without an alert, a complaint could not be looked up, and `admin delays` did not move
while throttled mixers tripled the misses: it only estimated routes. Figures are from a shared 32-core virtual machine.

## The share of missed pairs

Only a client knows when a frame was played, so it judges its own pairs by the load test's rule: a pair's p99 over the last minute,
with pairs under 100 frames pooled. It reports five counts every 15 s, inside an uplink packet that leaves anyway.

| Option | Why not |
|---|---|
| The existing `over_budget_count` | It has a threshold of 144 ms, no denominator, and includes infeasible pairs |
| Share of late frames | A pair with 2% late frames is missed as a whole, so this is another number |
| Judge each interval alone | Not built. In 15 s most pairs have under 100 frames, and one pooled pair hides how many miss |
| Every report to the leader | 13,000 a second at full size. Mixers send sums instead, to every controller, so an election loses none |

`world`, 600 players, 60 s, all mixers throttled. The export was read at 58 s. Real processes had 8 mixers in 4 sites, and the simulation 12 sites.

| Run | CPU time | Load test (%) | Export (%) | Estimate from routes (%) | Overhead (%): load test, export | Glitches a minute: load test, export |
|---|---|---|---|---|---|---|
| Measured, seed 1 | 100% | 5.42 | 6.65 | 2.75 | 0.1, 2.1 | 5.1, 5.7 |
| Measured, seed 1 | 25% | 14.03 | 16.26 | 3.26 | 8.4, 11.1 | 38, 57 |
| Measured, seed 2 | 25% | 38.02 | 43.10 | 3.09 | 21.0 and 10.5 at lease changes, 36.1 | 59, 143 |
| Simulated, seeds 1 and 2 | 100% | 0.89, 1.73 | 1.55, 2.22 | | 0, 0.1 | 0.7, 1.1 |
| Simulated, seeds 1 and 2 | 25% | 4.34, 3.95 | 5.49, 4.57 | | 1.6, 1.3 | 7.0, 10.0 |

The last two columns of the simulated rows are means. The export is always a little higher. We did not separate the reasons. A client cannot excuse frames that a speaker's uplink lost, its best
routes are measured, and it counts pairs at the edge of the range. Glitches agree on healthy hosts, and are up to 2.4 times as many on starved ones.

**Cost.** In a profile of `world` with 2,000 Opus players, the recorder's own functions had 2 of the mixers' 28,863 samples, and the meter 2% of the clients'.

**Causes.** The first rule blamed the route whenever it left under 40 ms. A throttled mixer also lengthens the route that a client infers, so overhead got
1.22 and 0.58 points where the checker had 2.11 and 1.18. Blaming the larger of the two excesses gave 1.65 and 0.99. The leader calls a long route
`full_site` if the listener is mixed away from a full nearest site. That misses a full third site; the solver's prices would be exact.

**The alert** first fired above 5% in all. The healthy cluster of four sites has 4.5% of conflicts, so it now also needs 3% from other causes.

## A player's history

| Where | Memory at 200,000 players | Loses |
|---|---|---|
| The leader | 860 MB for an entry a minute | Everything, at each election |
| The player's mixer | 7 MB each | The minutes before a failure, which are those that a complaint is about |
| **That mixer and one in another site** | 14 MB each, at most 72 MiB | What both lose within an hour |

Entries are chained by hash in a deque, so expiry updates no index and nothing is rehashed under the control's lock. Adding one to a full history takes 0.29 us.
A lookup asks every mixer. With 200,000 synthetic players, and all 120 mixers answering with 60 entries, it took 308 ms and at most 330 ms,
which is the longest round trip (`controller_benchmark --seconds 10`).

## Refused players

Mixers send the IDs of refused joins to the leader. A player counts once its refusals span 1.5 s, which excludes referrals, and until 8 s after the last.
A backlogged mixer also refuses probes, which do not say whether they belong to a join; those are not counted.

## Recommended mixers

Every mixer keeps the largest site's share of the cluster free, so a mixer in the largest site admits almost nobody. The advice must solve for that share.
Adding one mixer at a time to whichever site was short overshot, because each addition raised the share: 13, 13, 11 and 10 mixers for four equal sites that need 9.
It now tries each share from the lowest, and takes the first that the resulting counts satisfy.

Simulated, with three sites 130 ms apart and a limit of 0:

| Shift in one site | Mixers start in | Fixed cluster (%) | Following the advice (%) |
|---|---|---|---|
| 24 to 54 players, by 2 every 2 s | 1 s | 16.0 | 0.0 |
| 16 to 44 players, by 4 every 4 s, with the overshooting advice | 3 s | 19.3 | 3.7 |

The first is the test. In the second, the demand grows by up to 25% while a mixer starts, and the advice allows for 10%.

## Side effects

The reports' packets changed the timing of two tests. `StalePositionTest` failed at 3 of 10 start offsets without them too, and now checks every missed frame's notice.
`PacketShortageTest.NoMixIsWrong` met the known wrong gains behind a standing queue, as it does at seed 5 without reports. It passed again after unrelated
changes to the peer protocol, so that bug is not fixed.

## The upgrade test

It needs the last release's program. A stripped binary in the repository would fit one architecture and could not be reviewed, so a fixture builds it from the Git history once.
That took 30 minutes of CPU time on the busy machine, before ccache.
