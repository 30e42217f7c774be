# Wrong positions around updates and frozen mixers (check-logins-2, check-logins-4, record3-1, record3-6)

Model-run testers found the rows with an ID on real processes, and named the leads. All rows are fixed. Each test failed before
its fix, except the last, which was not run without it.

| ID | Symptom | Cause | Test |
|---|---|---|---|
| record3-1 | After a mixer's freeze, players were heard 140 m from their position | A pose that had waited for 20 s counted as 3 s old, and became a bound for all attachments | `PosesThatWaitedForAFrozenMixerDoNotSetThePlayerBack` |
| check-logins-4 | A reconnect during a loading screen undid a short teleport | The new client did not know of the teleport, and its old pose was legal | `ReconnectDuringALoadingScreenStaysAtANearDestination` |
| Found by reading | An old update, repeated before the handshake, detained a moving player | The new client took it for a teleport | `OldUpdateThatIsRepeatedBeforeTheHandshake...` |
| check-logins-2 | With a wrong clock, a late update detained a player | Only the client's wall clock dated the update, and distance was earned from its arrival | `DelayedUpdateDoesNotDetainA...WithAWrongClock` (two), `UpdateWithAStalePosition...` |
| Property test | A fast player who arrived far from a late teleport's destination was detained | The same distance | `MovementPropertyTest` |
| record3-6 | A respawn on the last second's path was undone | It counted as a delayed update, and the old pose spent the allowance | `RespawnOnThePathOfTheLastSecond...` |
| `ownership` lead | A player at the coordinate limit was not heard | Extrapolation left the valid range, so the mixer dropped the packets | `PlayerAtTheCoordinateLimit...` |
| `audibility` lead | False `POSITION_CLAMPED` at 900 km | Rounding to 6 cm makes a straight path a longer zigzag | `SlowPlayerFarFromTheOriginIsNotClamped` |
| `record3` lead | With a client's clock ahead, a teleport to an earlier position was ignored | The wrong signing time matched the track | `TeleportToAnEarlierPositionHoldsAPlayerWhoseClockIsAhead` |

## Fix

- A mixer ignores the pose of a packet whose round trip exceeds 2 s. That needs no clock offset, which such packets corrupt.
- A record states whether the game has followed its update, and else where it was. `UpdateStatus` tells a new client, which resumes
  or cancels the teleport. Enforcing that in the mixer was rejected: a second candidate without the record would accept the old pose.
- `BackendClock` dates an update by a mixer's checkpoints, and by the lower bound that signed states give. The client's own clock
  counts only until the first checkpoint.
- Distance is earned from the earliest plausible signing, and a jump of the game's pose counts as its arrival.
- An update on the track that its own speed limit cannot explain holds the player for 1 s.
- A lag of under 0.5 m is not reported. The verified position still obeys the limit.

Wrong at first: a resumed teleport used the radius of 10 m around the origin. A standby's last pose was 11.6 m old (seed 85), so it is 40 m.

## The property test

`MovementPropertyTest` lacked pauses of mixers and a skewed client clock. It now has both, and frozen hosts, empty disks, stops of
all mixers, short teleports and reconnects during them. It passed 200 seeds once, and CI runs 17. It was not built against 0.2.0.

## Open: an avatar that moves on behind a loading screen (`audibility` lead)

Once it is 10 m from the origin and within reach of the destination, its poses count, and the real arrival is then clamped. The client
gets exactly the same calls from a player who walks on after an update with an outdated position, and must follow that one. Only
a new call, by which the game reports its arrival, could separate them.
Test: `MovementKnownIssueTest.ShortTeleportOutlastsAnAvatarThatMovesOnBehindALoadingScreen`.

## Faults of these fixes

A model-run tester found them on real processes.

| Bug | How it showed | State |
|---|---|---|
| check-logins2-1 | A stall of 0.4 s behind a loading screen returned a teleported driver to its origin, because the old avatar's step was judged by the new speed limit | Fixed: its own recent speed counts. `TeleportFilterTest.StallOfAFastAvatarIsNoArrival` |
| check-logins2-2 | A respawn on the path of the last 10 s follows the running avatar | Open. Not dating such a destination by the track detained players whose update has a stale position, and failed two tests. `RespawnOnTheOlderPathOutlastsARunningAvatar` |
| check-logins2-6 | A respawn on the last second's path is undone after `kRespawnTimeout` | Open, not attempted. `RespawnOnTheLastSecondsPathOutlastsTheOldPoses` |
| check-logins2-5 | A mixer that restarts 30 s behind dates a stored update's position wrongly, and a failover then holds the player there | Open, not attempted, and without a test. Probably `StateTable::LoadUpdates` |

## A paused mixer set a runner back

**Found by** a sweep: `--random-faults` seed 700000027 had a voice from 50 m. A mixer that resumed after 4 s clamped a legal runner while it
read its queue, and reported that position. The runner's next mixer adopted it, and lagged by 15 m. Now only a mixing holder reports a position
whose allowance is used up. Why the paused mixer clamps was not traced. A wrong clock offset between the mixers was the first guess, and bounding it changed nothing.
The test, `PausedMixer/RandomFaultsTest`, pins that seed; the cause has no scripted test.
