# A true notice at the end of a long join counted as unjustified (`covered_share` in a full plaza)

**Found** in real runs of `plaza` with more players than capacity: notices covered 3 to 23% of the judged time, in one run without a lost frame.

**Cause.** The checker leaves out the seconds in which a nearby speaker talks before its join completes, because that speech is lost. It took the
distance at the start of the session. A player who is refused for seconds has by then teleported to the plaza. In a simulated run of the same seed
with temporary logging, four of the five speakers with notices of 0.5 to 0.8 s were such players; the fifth was not identified. The real run was not traced.

**Wrong guess.** Migrations between cores, for the second time. The notices begin at about 4 s only because the teleports exclude the time before.

**Fix.** The last second of such a join is left out if the speaker is near at its end. Leaving out all speech of refused players was rejected: a full
plaza would have no judged time.

**Test.** `NoticeCheckTest.ShareLeavesOutTheEndOfALongJoinByTheDistanceAtThatTime`, which failed before.
