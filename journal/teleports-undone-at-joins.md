# Old poses undo a teleport at a join or a reconnect (check-client7-5, -6, -7: open)

A model-run tester found these on real processes. In each, the game reports the origin behind a loading screen, and the player is heard there
instead of at the destination. The causes were read in the code, not traced. No further fix was tried, for lack of time.

| Bug | Trigger | Cause | Cost of a fix? | Test |
|---|---|---|---|---|
| -5 | A teleport of 80 m at the end of an outage of 2.2 s, then a reconnect (6 of 6) | Probably: the new attachment starts with the update, so `PoseVerifier::ResetToState` records no origin | No, 72a2281 has it too | `ReconnectResumesATeleportThatWasAppliedDuringAnOutage` |
| -6 | A teleport from 120 m/s to the default limit, then a reconnect (2 of 9, before: 0 of 9) | A standby's origin is its last pose. `ResumeTeleport` does not know the vehicle's limit, so its radius excludes the true origin | Yes, of the smaller radius in cf1fbd0 ([resumed-teleports.md](resumed-teleports.md)) | `ReconnectResumesATeleportOutOfAFastVehicle` |
| -7a | A teleport of 50 m during the join, with mixers 4 s ahead (2 of 2) | `CorrectSigningTime` allows no skew, so the update seems to precede the join | Yes, of 2819910 ([updates-from-before-the-join.md](updates-from-before-the-join.md)) | `JoinTeleportOutlastsTheOldPosesIfMixerClocksAreAhead` |
| -7b | The same with only the player's clock 60 s ahead (2 of 2) | `WallTime` can cancel a teleport, but cannot start one that the client's clock has dismissed | No, 72a2281 has it too | `JoinTeleportOutlastsTheOldPosesIfTheClientClockIsAhead` |

The tests are expected failures in virtual time: all 50 frames reach the origin, and none the destination. Each assertion passed without its
trigger (the outage, the speed or the clock offset). That of -6 also passed with the earlier radius of 40 m, and that of -5 did not.
-6 depends on the time since the standby's last pose: it showed for 2 of 5 durations of the drive, and the test uses one of those.
