# Serving `peak` within capacity

## Problem

Simulated with CPU costs, `peak` with 200,000 players on 120 mixers of 16 threads refused 54% of its frames. Only a
listener with over 32 speakers in range can be refused, so all of that was the plaza of 4,000. A dump of each mixer's
counters, every 100 ms, showed the causes. All figures are simulated, one run each, with the measured matrix.

- The state machine's thread binds, not the cores: London was at 98% utilization with 12 of 16 cores in use.
- Nobody talks while the first players connect, and refusals start 600 ms after an overload. So feedback from
  utilization comes too late, and the model must predict.
- The room for a cheer had a price below that of a missed pair, so full sites spent it.

## Steps

The costs changed twice along the way, with new profiles of the real mixer. Rows in one block share them.

| Step | Run | Result |
|---|---|---|
| **Serial µs for a client's packet, a received and a sent frame: 1.1, 1.5, 1.5** | | |
| None | 20,000 players, 12 mixers | 9.2% refused, 77 cores before the failure |
| Round the attachments' expiry timers to a slot. Each packet of a standby had caused a wake-up, up to 31,000 a second | The same | 60 cores |
| The same | 200,000 | 51.6% refused, utilization up to 266% |
| **2, 1.9, 0.15** | | |
| One cost table for model and simulator, a hard limit for the cheer, crowds packed first | 60,000 players, 36 mixers | No refusal, 47% missed |
| Count planned second uplinks instead of attachments. The mass join's lingering ones had emptied London | The same | 0.5% refused, 42% missed |
| Standby prices instead of hash ranges | The same | 0.6% refused; failover gap p99 646 ms against 710, within the noise of later runs |
| The same | 200,000 | 14% refused, 171% |
| Referrals, no wait for silence outside a mixer's shards, and pack for those who have yet to leave | 60,000 | No refusal, 107% |
| Defragment territories, and model the subscribed area | 200,000 | Dallas receives 33,000 peer packets a second on each mixer instead of 50,000, with a fifth fewer frames. 113% in the cheer |
| Penalties for uplinks and relays through full sites | The same | London mixes 15,000 listeners instead of 6,600, at 72% instead of 89% |
| **0.8, 1.2, 0.15** | | |
| The model recalibrated to the defragmented traffic | 200,000, seeds 21 and 22 | No refusal, 41 and 39% missed, 130 and 114% |

A few crowd listeners on a mixer full of other regions took it from 85 to 140-170% in a cheer. The packer caused
that too, when it moved part of a crowd to a mixer whose regions had yet to leave. My first fix waited until that mixer
was idle, and so never split a converging crowd, whose own listeners kept it busy.

## Smaller steps

| Step | Run | Before | After |
|---|---|---|---|
| A lightly loaded site gives a region without placed neighbours to its fullest mixer | `placement_benchmark`, 3,000 players, three seeds | 0.18 to 0.28 handovers a minute | 0.12 to 0.14 |
| No standbys in a site that is refilling. Its room had lifted its neighbours' penalties | `peak`, after the site's return | London sheds a quarter of its listeners, at 200,000 players | It sheds none, at 60,000 |
| All changes together | `world`, 3,000 players, seeds 21 to 24 | 1.547% missed | 1.550% |

## Rejected

`peak` with 20,000 players for 12 s missed 42.7% at the time.

| Option | Result |
|---|---|
| Divide each listener's costs by its load, so that full sites keep the cheap ones | 47.9% missed, and 58% more handovers. With priority for the crowd instead, 47.3% |
| 12 ms more saving for any second uplink into four fixed sites | 40.0%. It became the penalty above |
| Model a frame's copies by whether its speaker is mixed in its nearest site: 1.15 or 2, as counted | Placement oscillated with period 2 in a unit test, because displacing listeners lowered the capacity. The model has 1.5 |
| A share of each listener's present loss in every handover price | 0.03 points more misses in `world`, mean of four seeds. It now applies only to a loss from a full site |

## What limits the delay

After the loss of one European site, 116,000 Europeans have 20 mixers. Those also take the second uplinks of
everybody who is mixed elsewhere, and the plaza needs two or three in each site, so they mix about 40,000. The
others cross an ocean twice to hear each other. Only capacity in Europe changes that.

## The controller at 600 mixers

Measured with 1,000,000 players on 8 cores.

| Version | Result |
|---|---|
| A thread for each synthetic mixer | The controller got half a core, and saw no mixer |
| Five threads | Applying each delta to 600 maps stalled them, so mixers seemed dead |
| Only one mixer follows the map | All report. Solves took up to 6.4 s: each first decodes the reports that arrived during the last |
| Reports every 1.2 s instead of 0.5 s | 1.3 s at the median, and 1.1 GiB instead of 2.0 |

Starting from the previous prices took the median solve of `peak` from 319 to 175 ms, and the longest from 417 to 273. With a crowd that fits nowhere,
the packer had split every region into 256 shards, and one solve took 5 s; pieces now have a least size.

## At a tenth of the size

Simulated: `--scenario peak --players 20000 --mixers-per-site 1 --threads-per-mixer 16 --seconds 18 --seed 31`.

| Costs | Pairs missed (%) | Cores | Highest utilization (%) |
|---|---|---|---|
| The cost model's | 31.4 | 65 | 99 |
| `--cost-scale 0.5`, about those of an idle host | 1.8 | 31 | 74 |

The limit is 0.6%. In the first row, the two remaining European mixers serve 5,500 of 11,600 Europeans at about 65% utilization. Even
at 100% they would serve under three quarters, so no change to placement was tried.

## With one state machine per core

All runs are simulated with `--cpu-delay`, 15 s, and 20,000 players for each mixer of a site. Each is one run. The costs were refitted
between blocks; see [load-model.md](load-model.md).

| Players, limit | Step | Missed (%) | Violations |
|---|---|---|---|
| 20,000, 0.55 | Capacity 8,000, cores filled to 75% | 10.3 | 117 |
| | Reserve 0.0005 of a core for each standby, and the first core for the control | 3.80 | 0 |
| | The same with 0.001, or with cores filled to 50% | 4.32, 3.68 | 0 |
| | No reserve, but all costs divided by 100 | 3.39 | 0 |
| | **0.001 for each standby and capacity 12,000.** The code has 0.0008 | **1.28** | 0 |
| 40,000, 0.58 | That | 2.25 | 0 |
| | **Standbys stay on their owners, and new attachments count their reserve** (also the final costs) | **1.24** | 0 |
| 80,000, 0.33 | Before those two, with joins in 2 s | 4.07, and 1% refused | 9 |
| | **After them,** with joins in 2.5 s | **1.25** | 0 |

- **Cores.** London had 10 idle cores when Frankfurt failed, but 28% of that second's frames were late. A listener fails over on its
  standby's core, and a migration takes over 400 ms. The reserves cost 9% more CPU time.
- **Capacity.** The run without costs showed that the rest was no shortage of time. London's configured capacity diverted standbys.
- **Standbys.** A mixer divided each peer's free capacity by the number of mixers in its own site. But all sites order their territories alike, so
  nearly all of its standbys belong on one peer. It scattered them, and each then needed a second handover: 1.0 per listener-minute, against 0.6.
- **One core of 1,593 listeners** caused the refusals, among neighbours of about 500. My reading is that a burst of handovers counted as cheap standbys when they got their core.
- **Joins.** Handshakes on a core without listeners counted as the cost of the few listeners, so a mixer of 16 cores reported a capacity of 26, and
  one that had restarted of 1. Joins went to Stockholm. That hid the first problem: the busiest site was then Stockholm, and the run missed only 1.7%.
- **Not kept:** limiting the controller's standby plan to what the mixers accept. It made no difference to the plan at these sizes, by calculation.

### Crowds

`plaza` with 3,000 players refused 5.5% of its frames while a mixer used 2 to 6 of its 16 cores. The balancer priced pairs, but neither the decoding of a
cheer nor the control's work. With both, `plaza` of 4,000 and 5,000 and `plaza-teleport` of 3,000 refused nothing. That run also found a crash: a migration
left stale due slots in a jitter buffer.

The control is the next limit. With 4,000 players, London's mixer received 83,000 and sent 118,000 peer packets a second, and its first core was 90% busy without any listener.
Each mixer relays through the mixer of its own index, and every site puts a crowd on its first mixer, so the relayed packets meet the crowd. The load model
now has a second term for the control, which splits such a crowd earlier. It leaves out the cheer's received frames, which no split reduces.

### Further seeds

`peak` with 100,000 players met every goal, and so did one of two new seeds at 40,000. In the other, the lost site raised Washington's reserve, and the packer
moved 1,300 listeners to its idle mixer just before the cheer. The first 800 got its first core, which refused 0.34% of the run's frames. Six pairs had a gap
on the mixer that they were leaving, at that time. That is not fixed. Charging the first core for each new attachment, or pacing the moves inside a site, should help.

`plaza-teleport` of 4,000 on 120 mixers refused 0.74% and had 1,432 pair gaps: 4 s after the teleport, Sao Paulo's mixer used 4 cores. The reserve for each remote
speaker predated the refit that doubled a decoded frame's cost. With it doubled too, that seed and a new one are clean.

### What was not run

A plaza of 5,000 needs over 20 GiB, because every core of its mixers buffers every speaker and every client tracks them. 10,000 would need 70 to 110 GiB (extrapolated).
`peak` with 140,000 players passed 30 GB while they joined, at 56,000 a second, with London's first cores saturated. Page faults came from
subscription snapshots, logins broadcast to every core, and queued datagrams, with no single cause.

### The longest failover gaps

[The metric](misses-under-faults.md) had caused the gaps of 7 and 10 s. No `peak` run above has a gap over 770 ms. With 400 vehicles at 30 to 80 m/s in a square of 400 m
and a lost site, the longest gaps of three traces are 474 to 544 ms, against 702 to 1,028 ms in version 0.1.0.
