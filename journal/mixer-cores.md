# One state machine for each core

## Problem

One serial state machine with a worker pool ([mixer-threading.md](mixer-threading.md)) limited a mixer to about 3,000 listeners:
16 workers carried 3,900 in `rooms`, and one carried 300. In a small mixer, the workers' wake-ups cost 69 us for each poll.
The batch codec needs the opposite of a pool: many streams on few threads.

## Choices

| Question | Chosen | Rejected, by estimate and not built |
|---|---|---|
| Peer links and router | One control that a core runs under a try-lock. It sends at most twice in a slot | Links for each core: 16 times the heartbeats and partly filled packets with 119 peers. A control thread: a wake-up and a queue hop even for a small mixer |
| Which cores get a frame | Every active core gets each batch, and filters it with one hash lookup for each frame | A shared table of cells and cores: its snapshots lag behind a teleport, and a local frame would need the control |
| Waking a core for a frame | Never. Active cores poll in every slot, and a frame is not due before the next one | A wake-up for each batch: 15 system calls in each poll |
| Lock for the queues | None: a push is one compare-and-swap | A mutex: a preempted producer would block the consumer |
| Timers | A wheel of slots | The former binary heap, with about three entries for each keepalive |
| Jitter buffers | One for each core and speaker. A migration's target adopts the source's due slots unless it plays that speaker already | One shared schedule: every core would wait for the speaker's owner |
| Commands during a migration | Numbered, and sent to both cores | Forwarding by the source: an eviction would wait for a stalled core while the target emits |

Three promises had relied on the single thread:

- A watermark said that all earlier frames were logged. It now waits while any core is over 40 ms behind.
- A mixer had stopped an evicted login before it acknowledged the new one. Now an emission expires 100 ms after its core last
  read its queue, and the join waits that long after the last acknowledgement.
- Peer packets left in the order of their epochs. They now cite no epoch while another core is still sending older ones.

## Wrong guesses

The system tests and three of four mixers in the sweeps scatter attachments over cores at random, and move each about every 3 to 5 s.

| Attempt | Result (simulated) | Fix |
|---|---|---|
| Certify across a migration as across a handover, with one final duration | `unjustified_notice` in 10 of 100 seeds: one gap voided the two seconds before it | The source streams its gaps, and the interval continues |
| A core selects only the cells of listeners | A distant listener's failover missed 33 frames instead of at most 20 | Standbys select theirs too |
| Each core reports only its own backlog | A backlogged holder was not replaced in time, because a new client's packets go to the first core | That core's backlog counts everywhere |
| Continue every frame in progress on the target | A repeated 5 ms part in 41 of 100 seeds, where the target's due slot was later | Continue only the others |
| The target's first mix may start at most one frame early | `pair_gap` in 22 of 100 crowd seeds: its buffer can be much shallower | Mix the whole backlog; 1 of 64 remained |
| Move the crowd state by speaker index | A stale speaker ID in 11 of 100 crowd seeds, for a speaker that the target had not decoded | Record the ID at the release |
| A mix's deadline covers a teleport that another core has not read | `after_teleport` in one seed: a throttled core read it 79 ms late | No stale pose is used while that core is over 20 ms behind |
| Spread a crowd by its present size | In real plazas of 3,000 and 4,000, listeners were still migrating in the cheer, at milliseconds each | Spread everybody once a crowd holds an eighth of the players, and never to a busy core |

Stopping and restarting the listener with a resume point, as in a handover, kept every promise. But it changed the delay by up to a
frame in each migration, so the engines now transfer the whole listener.

## Measured

One run each, on a virtual host of 8 AMD EPYC cores that also ran the bots, with `--codec opus --sites Frankfurt --mixers-per-site 1`.
They include the batch codec, whose gain was not separated from this one.

| Options | Busy threads | Result |
|---|---|---|
| `--players 1000 --threads-per-mixer 9` | 1, at 59% | No violation or missed pair |
| `--scenario rooms --players 4000 --room-size 50 --talkers 5 --threads-per-mixer 5` | 4, at 66 to 70% | 1,487 listeners for each core, no violation. The profile is flat: no function of `src/mixer` has over 2% |
| `--scenario plaza --players 2100 --threads-per-mixer 5`, before the last change above | 5, evenly | Under 1% of pairs missed until the cheer. The cheer overloads it: 64% refused, with violations |

## Independent review

| Finding | Evidence | Fix |
|---|---|---|
| While one core was stalled with the control locked, the others kept emitting to an evicted login that reached no standby | A new test: both logins got emissions for all 2 s that it watched | No core emits after 300 ms of such a stall |
| Only peer packets were ordered by epoch. A core could send a plan of the old epoch after another had cited the new one | A new test. Two real runs on 32 cores had two `epoch_regression` each, but runs on 8 cores did not repeat that, so this cause is inferred | `EpochFence` |
| A starved mixer lost its delay measurements and stopped confirming poses, while its frames still arrived | `--random-conditions` seed 78004395 at 11b02f0: three `after_teleport`. We had guessed a race between cores | Use the last measured delay. One mix remains, 0.08 ms late, apparently because a copy over a slower relay confirms the direct path of its ingress |
| None in the mixer | Seed 95000547 at 8558e0d: the decision preceded the new epoch by 14 us. The load test dated it again from a repeat 360 ms later, across 25 us of clock drift | None |

One mixer had died without a log line on b14e5d4. That did not recur in 8 real runs under TSan and 8 under ASan with UBSan (plazas far
beyond capacity, `rooms` and `--random-faults`; 12 of them ordered a migration of each attachment every 1.5 s), or in 40 simulated
seeds under ASan. No sanitizer reported anything, so the cause is unknown. A fatal signal now prints a stack trace.

### Scaling

In a profile of `rooms` on 4 threads, the control and the exchange of frames took about 1%. The losses were in the balancer:

- Between two rounds it added no second core, so a whole burst of joins went to the first.
- Players join in random order, and cores filled one after another. So each core got a part of every room, and buffered every
  speaker. Moving listeners to their room's majority cannot repair that, because no core has a majority or any room. All regions are now assigned again.
- It reserved 0.4 of the first core for the peers of a mixer that had none, and assumed 500 us for a listener who costs about 700.

These were measured only together. The 8-core host could not drive the real runs, so the load test called all of them invalid.

| `rooms` | Before | After |
|---|---|---|
| Real, 4,400 players, 4 threads, alternating: mixer cores | 3.41, 3.22, 3.28 | 3.11, 3.11 (a third run shared the host with another job, and failed) |
| The same: utilization of the threads | About 70 to 90% | About 75 to 80% |
| Simulated with `--cpu-delay`, 14,000 players, 16 threads: glitches per minute | 71.6 | 0.008 |
| The same: overhead at p99 | 91 ms | 68 ms |

Simulated `world` with 8,000 players on 3 mixers did not change: 3.19 and 3.13% of the pairs missed.
