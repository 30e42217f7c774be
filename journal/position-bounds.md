# Wrong positions from state records (F 700000027, C 500000615, C 800002434, check-logins2-5)

Simulated sweeps found the seeds, a model-run tester found check-logins2-5, and a model-run audit of `StateRegistry`, `StateTable` and
`PoseVerifier` found the rest. All rows are fixed, and each test failed without its fix.

| Bug | Symptom | Cause | Fix | Tests |
|---|---|---|---|---|
| The three seeds | A resumed mixer clamped a legal runner, and others adopted that position: voices from 50 to 63 m | A peer's record advanced the allowance to the present. The queued poses then earned nothing, but were cut to the burst and charged | A bound is compared at the time of the verified pose. Poses from before an adopted bound are ignored | `RecordInTheQueueOfAPausedMixer...`, `TrueBoundOfAnyTime...`, `PosesFromBeforeAnAdoptedBound...` |
| Audit | The same after an update in the queue | `ResetToState` also starts at the present | A pose keeps the distance from its own time to that of the allowance | `UpdateInTheQueueOfAPausedMixer...`, `PosesFromBeforeAReset...` |
| check-logins2-5 | A mixer that started 30 s behind moved a runner back to its last update | It derived a bound from its wall clock, and others trusted that | A signed position gives no bound. Each mixer dates it itself | `StoredUpdateOfAMixerThatStartsWithASlowClock...` |
| Audit | A reconnect with an old token gained 250 m | A mixer reported the first pose before its query was answered. Its own answers spread the false position | The bounds of an attachment's first second enter the table 1 s later | `FalsePositionDoesNotSpread...` |
| Audit | A client without a pose earned 5 s of distance at each failover | Each checkpoint added the allowance for skew again | A signed position is signed again unchanged | `CheckpointsWithoutAPoseEarnNoDistance` |

The script of check-logins2-5 passed three runs and its control. It had failed 2 of 5. The three seeds pass, but C 500000615 also passed
without the fix when run with `--seed-count 1`. `PausedMixer/RandomFaultsTest` keeps the first seed.

## Failed attempts

- For the first seed, a wrong clock offset between the mixers was the first guess, and bounding it changed nothing. Then only a mixing holder reported
  a position without allowance. That cured one seed, missed a radius of 4.8 m, and is removed.
- Comparing every position at its own time let an adopted bound of 16 s ago outlast a fresh one. The property test failed 16 of 300 seeds.
  Only a pose of the game is treated so now (`NewerBoundReplacesAnAdoptedOne`).
- Ignoring received bounds that the table contradicts did not stop the false position. The table prefers the earlier of two, and a clamped
  report had meanwhile made the true one the later.

## Costs and limits

By reading, a client that reconnects within 1 s of its previous attachment's start is bound only by older records, which allows one further jump within them.
A mixer whose own clock is over 5 s behind can still clamp a player who attaches with an old token.

## The property test

`MovementPropertyTest` has three workloads. `Reconnects` restores the first 16 sequences, and `Teleports` keeps the next 17. `MixerFaults` adds pauses around
updates and reconnects, restarts with clocks up to 60 s wrong, and random delays. Every workload now also counts the clamps of standbys.

Before these fixes, `MixerFaults` failed 6 of 200 seeds, 2 of them among CI's 16. Without the delays and the standbys' clamps it failed none. It now passes 300.

Built against 0.2.0 (7c3373c), all 49 sequences fail, 35 of them by who hears the player. That needed small additions to its fixture. There,
every restart has an empty disk, and a clock error applies only from a restart.
