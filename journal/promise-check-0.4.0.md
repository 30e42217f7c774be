# Independent check of the promises of 0.4.0

A model-run tester, which wrote none of the code, listed the promises of the requirements and the user docs, recorded clients on real processes
under faults, and judged the records with two checkers of its own. It did not read `tools/checker`, except for the record format.
The scripts are not part of the repository. [The earlier checks](promise-check.md) cover 0.3.0 and before.

## Method

**Frames.** `localemix-loadtest --record` gives each captured, sent and played frame. The checker compares them with the trace, and excuses no fault.

**Audio.** Twelve clients of the C API join 10 mixers, 5 controllers and 5 etcd members, each host in a network namespace behind a router with measured delays.
Each client speaks a tone that identifies it and the 200 ms slot of its capture, and changes its settings only between slots. So a heard tone shows
the range, targets and role under which it was spoken. Clients whisper, walk, teleport, block, log in twice and get new roles, directly or through the cluster.
Meanwhile a moderator mutes, bans and kicks them. Servers are killed, wiped, paused, drained and cut off in one or both directions, up to three faults at once.

**Scripted cases.** One measures speech from before an update, with a speaker in Sydney on a mixer in London. Another restricts players through the cluster,
and reconnects them with their old tokens while mixers restart with old and empty disks.

**Planted errors.** The frame checker caught all 12 kinds: a second emitter, a gap, an old and a lost epoch, a voice out of range, a masked voice,
an unreported pair, a channel leak, and a repeat and an absence both in a mix and in a channel. The audio checker caught a stale read, a lost ban,
a prolonged tone, a tone on two channels, and forbidden voices, gaps and absences in both kinds of output.

## Runs

Build A is a tree of shortly before e9f11c5b, and B one of a9fe4689. C has the fixes of findings 1 and 2, and D only that of 3. All are the authors' working trees, not clean checkouts.
No run was repeated or discarded.
The host was overloaded: clients stalled for 30 to 90 ms many times a minute, and the load test called the runs marked * invalid. So no delay figure counts.

| Build | Workload, faults and seed | Players | Seconds | Required frames in mixes | In channels | Longest emission gap |
|---|---|---|---|---|---|---|
| A* | `squads`, `--random-faults`, 7101 | 200 | 40 | 173,541 | 53,954 | 1,263 ms |
| A* | `squads`, `--random-faults`, 7104 | 300 | 60 | 324,078 | 117,183 | 1,316 ms |
| A* | `world`, `--random-faults`, 7102 | 300 | 40 | 346,634 | | 1,272 ms |
| A* | `plaza`, `--random-faults`, 7103 | 120 | 30 | 2,131,564 | | 1,187 ms |
| A* | A trace with a role every 5 s and targets every 1.5 s for each player, `--random-faults`, 7105 | 144 | 50 | 238,507 | 123,739 | 1,531 ms |
| B | Another such trace, 7109 | 120 | 50 | 197,279 | 147,922 | 1,205 ms |
| A | `plaza-teleport`, Opus, three of four mixers throttled to 12% and one killed, 7106 | 180 | 28 | 4,494,231 | | 1,603 ms |
| B | The same at 30%, 7107 | 160 | 26 | 3,299,815 | | 551 ms |
| B | `squads`, `--capacity 40`, `--random-conditions`, 7108 | 300 | 50 | 242,832 | 67,755 | 10.4 s, of a refused login |
| C | The second trace, 7110 | 120 | 50 | 197,707 | 148,732 | 1,232 ms |
| D | The second trace, 7111 | 120 | 50 | 196,362 | 148,417 | 1,209 ms |

The six audio runs (four of A, two of B, 70 to 150 s each) had 212 faults, 1,152 changes of a role, 2,653 admin requests, and 33,407 required slots, of which 211 were absent.
A seventh, of C, had 33 faults and no forbidden voice. The counts below are those of A and B.

## Promises

| Promise | Evidence | Result |
|---|---|---|
| An acknowledged change survives, and reads are linearizable | 776 bans and 564 reads; 946 epochs | Held |
| No server acts on an old epoch | Frames | Held |
| One emitter | 3.7 million emissions | Held |
| Gaps of at most 2 s | Frames, audio | Held, except between pairs at 12% of the CPU time (up to 3.1 s in the cases read), which is a known issue, and for refused logins |
| Each frame is played once and in order, in mixes and channels | 9.6 million frames, audio | Held |
| No voice from beyond the range, a whisper or another instance | Frames, audio | Held. 13 frames from before a teleport were mixed up to 300 ms after it on a route of 310 ms, as documented |
| Masks, mutes, blocks, bans, kicks and the end of a membership act within 1 s, and through failovers | Audio, frames | Held |
| A channel reaches only its members, from those who may speak and address it | 604,000 sent frames, audio | Held |
| No level or start event names a hidden speaker | Audio | Held |
| Speech reaches only those who could hear it at its capture | Audio, scripted | **Failed**: finding 1 |
| Every absent frame has a notice | Frames, audio | **Failed** at changes of a role: findings 2, 3 and 5. Otherwise 28 frames lacked one, of pairs that were out of range by some positions of that time |
| An update binds a client with an old token, and one disk is enough | Scripted | Held while one mixer that has it runs. Otherwise finding 4 |
| Overload refuses none of the nearest 32 | 661 sampled refusals of build B | Held. Frames that are lost with `incomplete` are not counted |
| A notice names only a speaker who was heard | Frames | **Failed** in one run: finding 6 |
| A pair over 150 ms is reported | Frames, pairs with 100 or more | Held |

## Findings

| | Finding | How it showed | State |
|---|---|---|---|
| 1 | A role that arrives through the cluster, and widens the speak mask or lifts a block, lets the new listeners hear what is in flight on the uplink | 40 to 100 ms, five times in the audio runs. Scripted: 110 to 150 ms from before the signing. Mutes, hear masks, memberships and teleports gave 0 ms | Fixed by e89206ac. Scripted again: 0 to 10 ms, which is the resolution |
| 2 | If a hear mask gains a group twice within 3 s, the frames in flight of speakers who are audible before and after are dropped without a notice | 265 frames in the two traces, and 5 in a simulation of two players | Fixed by e0145e6b: none in build C |
| 3 | A listener who joins or leaves one of two channels that a speaker addresses loses frames of the other without a notice | 36 frames, and 3 in a simulation of two players | Joining is fixed by cc08d3ea: none in build D. Leaving is part of 5 |
| 4 | While every mixer that has an update is down, a restarted mixer serves the player's old token | Muted, blocked and removed players were heard until the last disk returned | Open: `UpdateBindsWhileItsOnlyDisksAreDown` |
| 5 | A lost channel frame has no notice if its speaker loses the right to speak within a second, or its listener leaves before the notice is due | 39 frames with builds A and B, 47 with C (some are of 3), and 12 with D. The change came up to 1.25 s later | Open |
| 6 | On starved mixers, `over_budget` named speakers in range of whom the listener played no frame | 13 notices | Open |
| 7 | After a pause of 0.8 s, a client sent its last 40 ms, which were played up to 1.07 s late | Once | Open |
| 8 | At 75% of the configured capacity, a second login was refused for up to 10 s, by mixers with 26 of 40 listeners | 4 gaps | Open |

The two `squads` runs showed none of 2, 3 and 5, because their roles change rarely. The load test's own checker reports 2 and 3 on the traces that have frequent changes.

## Wrong guesses

- Tones of muted players seemed to leak at two thirds of the full level. Opus folds a lone tone into an empty band 800 or 1,600 Hz above it. The checker now ignores
  a tone of the mix while another sounds that far below, so it can miss a leak that is as short as that coincidence. One hit of 80 ms remains unexplained:
  its speaker had been silent for a second, and no event named it.
- Channel audio seemed to outlast a change of targets by 60 ms. The client process had stalled, and made the call late.
- Tones seemed to be out of order five times. A paused speaker made the slot ambiguous once. The others were single slots, where concealment or folding can blur a tone's start.
  The audio cannot settle that, so the order of frames rests on the load test's records.

## Not checked

Gains and panning, filters, ear offsets, recordings, the choice among over 4 channel voices, stages with a large audience, performers under overload, the p99 delay itself,
the deadlines of `over_budget` and of the load test's notices, TLS and IPv6, key rotation, backup and restore, the runbook's procedures, several hosts, and more than 300 players.
The single emitter rests on the load test's records, not on captured packets. The audio runs have no load beyond their 12 clients and the busy host.
