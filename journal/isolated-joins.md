# An isolated mixer passed joins on unchecked (check-notices-3, K52)

A model-run tester cut one mixer of a full cluster off from its peers, and got 47 to 58 listeners for a limit of 24.

**Cause.** The mixer's listeners left for peers whose excess it could not learn. So it was empty again, and admitted more.

**Fix.** Each listener who leaves for an unreachable mixer counts against the join limit, and the withheld count cannot fall, until 1 s after the isolation.

**Cost.** After a whole join limit has passed through it, an isolated mixer refuses joins even if the cluster has room.

**Test.** `CapacityLimitTest.AnIsolatedSitePassesOnNoJoins` (37 listeners before). The tester's script has 24, with and without `--control`.

[Surges of joins](join-surges.md) are the rest of K52.

## A regression: the last site refused every join (overload4-2)

A model-run tester found that both counts outlived the players if the other sites were dead, because that isolation never ends.

**Fix.** The excess of reachable peers is always the current one. Only that of unreachable peers is remembered. A listener who came from an unreachable mixer
cancels one evacuation, or one of that excess, when it disconnects. Both were also cleared after each minute of isolation, until the next section.

**Failed attempt.** Cancelling only evacuations admitted 6 of 8: the dead mixers' last excess had failed over too.

**Cost.** A long partition could pass on one join limit per minute. A listener who has come back counts twice until it leaves or that minute ends.

**Tests.** `SurvivingSiteTest`, `CapacityLimitTest.EvacuatedListenersDoNotCountForever`.

## A second regression: a whole join limit in each minute (check-core5-1)

A model-run tester showed that cost: 10 players for a limit of 6 after 150 s.

**Cause.** Time alone cleared the counts, without evidence that the other sites were dead.

**Fix.** After a minute without an evacuation, the mixer admits one join as a probe. The counts are cleared only if that listener stays for 3 s. An evacuation restarts the minute.

**Cost.** The last running site may refuse joins until a minute after its last evacuation, and then all but one for 3 s.

**Test.** `CapacityLimitTest.LongIsolationPassesOnOneJoinPerMixerAndMinute` (32 players for a limit of 24 before, at most 26 now).

**Open.** Each probe still exceeds a full cluster's limit: one player per isolated mixer and minute, whatever the capacity. By reading, a probe that cannot reach
the other sites also clears the counts. Removing the expiry would restore overload4-2, in which nobody can join, and which is worse.
The tester's script still fails, with 8 players after 195 s. Test: `CapacityLimitKnownIssueTest.LongIsolationPassesOnNoJoins`.
