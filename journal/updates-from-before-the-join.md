# An update from before the join detained a player whose clock was behind (client6-5)

A model-run tester applied an update of 8 s at the join, 60 m from its position, on a machine 60 s behind. The player stayed at that position.

**Cause.** Until the first checkpoint, only the client's wall clock dated an update, so this one seemed a new teleport. A held player's checkpoints
keep the signing time, so they could not correct that.

**Fix.** The first holder sends its wall time, and the client decides again. `UpdateFromBeforeTheJoinDoesNotDetainAPlayerWhoseClockIsBehind` failed before,
and `TeleportDuringAJoinOutlastsTheOldPoses` guards the opposite case. The cost: a holder whose clock is ahead can undo a short teleport during the join.

**Open.** If the game applies such an update over 2 s after its first pose, the calls are those of `EarlyTeleportOfABackendWithASlowClockOutlastsTheOldPoses`.
The earlier rule without that limit failed that test. Test: `LateUpdateFromBeforeTheJoinDoesNotDetainThePlayer`.
