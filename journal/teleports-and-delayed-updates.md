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
all mixers, short teleports and reconnects during them. It passed 200 seeds once, and CI runs 17. See position-bounds.md for its other workloads.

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
| check-logins2-2 | A respawn on the path of the last 10 s follows the running avatar | Fixed, see below. `RespawnOnTheOlderPathOutlastsARunningAvatar` |
| check-logins2-6 | A respawn on the last second's path is undone after `kRespawnTimeout` | Fixed, see below. `RespawnOnTheLastSecondsPathOutlastsTheOldPoses` |
| check-logins2-5 | A mixer that restarts 30 s behind dates a stored update's position wrongly, and a failover then holds the player there | Fixed, see position-bounds.md |

## Respawns on the player's own path (check-logins2-2, check-logins2-6: fixed)

A respawn and an update with an outdated position cause the same calls, so each rule trades one error for the other. The manual asks for the
position at the signing, so the signing time now decides, and a timeout bounds a wrong decision.

| The game passed the destination | Old poses are ignored |
|---|---|
| Within 250 ms of the signing, and the new limit cannot explain the way since | For 1 s, as before |
| Within 1 s, likewise | For 15 s instead of 1 s (-6) |
| Within 5 s, which skewed clocks explain | Until the avatar has moved 10 m, as before |
| Earlier | As for any teleport during the first 15 s (-2), then as in the previous row |

Both scripts pass, with and without `--control`. The cost: a backend that signs a position over 5 s old detains a runner for up to 15 s.
Open, because the calls are the same: `RespawnOnTheLastSecondsPathOutlastsTheOldPoses` and `RespawnOnTheRecentPathOutlastsARunningAvatar`.

For the short teleport above, two fixes were rejected on paper. A hold of 9 s would pass both of its contradicting tests, and only move the limit.
A mixer that allows one later jump to the signed position would end the clamp at the arrival, but give a modified client a second teleport.

## Updates from before the track (record4-1, record4-6: fixed)

A model-run tester found players who stayed at an update's position until they moved again. The client took the update for a teleport,
because its track did not cover the signing.

| Cause | Fix | Test in `TeleportFilterTest` |
|---|---|---|
| record4-1: the track covers about 10 s | One sample a second is kept for 5 minutes | `UpdateWithAnyDelay...`, `DelayedTeleportThatTheGameHasFollowed...` |
| record4-6: the first of two updates cleared the track | Only an arrival clears it | `SecondDelayedUpdate...` |
| record4-6 with `--reconnect`: a new client has no track | Before the oldest sample, every position within the speed limit counts as passed | `UpdateFromBeforeTheFirstPose...` |

Each test failed before the fix, and the three scripts pass. Trusting the update's age alone was rejected on paper: a backend whose clock is 30 s behind
would lose every short teleport (`TeleportOfABackendWithASlowClock...`).

Costs: up to 7 KB for each client. A teleport that seems signed before the client's first pose is not held if the player could have run that far since.
By reading, an update that is applied before the first pose still holds a player who is within 10 m of its token's position.

## Faults of the last two fixes (check-position5)

A model-run tester found both on real processes. Each test failed before its fix.

| Bug | How it showed | Fix | Test |
|---|---|---|---|
| -2 | A lower limit, signed with a position that was 0.5 s old, detained a player for 15 s | The fix of check-logins2-6 is undone, because this case needs only plain use. That bug is open again: `RespawnOnTheLastSecondsPathOutlastsTheOldPoses` | `LowerLimitWithASlightlyOldPosition...` |
| -1 | With a backend 30 s behind, old poses undid a teleport 4 s after the join | An update counts as older than the first pose only in the client's first 2 s. Within those, the calls are the same, so that part is open: `ImmediateTeleportOfABackendWithASlowClockOutlastsTheOldPoses` | `EarlyTeleportOfABackendWithASlowClock...` |
