# Legal movement was clamped (audibility-5, -6, -16, -17, client-2, field-2)

Model-run testers found these on real processes. client-1, ownership-2 and record-4 are audibility-5. The tests are in `MovementTest`.

| ID | Symptom | Cause | Test |
|---|---|---|---|
| audibility-16 | A first pose 33 ms after the connect left a player 127 m behind | The client sent the token's position as a pose, which cut the allowance to its burst | `FirstPoseAfterTheHandshakeKeepsTheAllowanceOfTheToken` |
| client-2 | 95 m behind after a pause of the game | The same, with the last pose before the pause | `PauseOfTheGameEarnsItsWholeDistanceOnEveryMixer` |
| audibility-5 | Up to 240 m behind after a long outage | A state earned at most 60 s | `LongOutageEarnsItsWholeDistance` |
| audibility-17 | 85 m behind after a handover with 3 s of skew | The checkpoint's age was the difference of two wall clocks, without a margin | `CheckpointOfAMixerWithAFastClockDoesNotClamp` |
| audibility-6 | An update that took 300 ms froze a fast player | `TeleportFilter` took it for a teleport, and a player at its limit never became reachable | `DelayedUpdateDoesNotDetain...` (two) |
| field-2 | The game's old pose undid a teleport of up to 10 m | The filter passed every pose within 10 m of the destination | `ShortTeleportOutlastsTheOldPoseOfTheGame` |

## Fix

- Each uplink states whether its pose is current, old or absent. Only a current pose cuts the allowance to the burst. An old pose
  that has changed cuts it too, so a client that always states "old" cannot save distance for several jumps.
- A legal step beyond the burst is handled as a teleport, because the margins of stale positions assume the speed limit.
- A state earns its whole age and 5 s. A checkpoint is dated by the last observation, not by the last packet.
- The filter keeps 10 s of the game's track. An update whose position was on it in the last second, or within a second of its
  signing, is no teleport. Any other holds the player, until the game has moved 10 m or half the teleport's length.

## Options that were rejected

- Inferring an old pose from an unchanged position needs no wire change, but a player who stood still could then jump.
- Matching the whole track would take a respawn on the player's own route for a delayed update, and the later arrival would be
  clamped. `TeleportToAnEarlierPositionOutlastsTheOldPoseOfTheGame` guards against that.

## Bugs in that fix (check-logins-2, -4)

A model-run tester found these on real processes.

- **check-logins-4, fixed for distant teleports.** After a reconnect during a loading screen, the player drifted toward the old pose.
  The mixer supplies the update, so the new client starts no teleport when the game repeats it. Starting one there was rejected: the
  mixer has moved the player by then, and a repeated old update would detain a player who has long moved on. Instead, after an
  update the mixer keeps the player in place until the first pose that the speed limit allows. The distance keeps accruing, so a
  legal pose is reached no later. Test: `StateReplayTest.ReconnectDuringALoadingScreenStaysAtADistantDestination`.
- **check-logins-4 for near teleports, and check-logins-2,** were [fixed later](teleports-and-delayed-updates.md).

## Costs and limits

- One byte for each uplink. The first pose after a signed state may be 5 s of travel further away than before.
- An update whose position is over 1 m off the track now holds a standing player there. Before, that took 10 m.
- If an update takes over 1 s, the client's wall clock is wrong by over 1 s, and the player has stopped, it still counts as a
  teleport until the player moves again. The client cannot tell that from a loading screen.
- `PoseVerifierTest.OldStateAllowsOneMinuteOfMovement` asserted the cause of audibility-5, and was replaced.
