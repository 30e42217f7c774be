# A true notice at the end of a long join counted as unjustified (`covered_share` in a full plaza)

**Found** in real runs of `plaza` with more players than capacity: notices covered 3 to 23% of the judged time, in one run without a lost frame.

**Cause.** The checker leaves out the seconds in which a nearby speaker talks before its join completes, because that speech is lost. It took the
distance at the start of the session. A player who is refused for seconds has by then teleported to the plaza. In a simulated run of the same seed
with temporary logging, four of the five speakers with notices of 0.5 to 0.8 s were such players; the fifth was not identified. The real run was not traced.

**Wrong guess.** Migrations between cores, for the second time. The notices begin at about 4 s only because the teleports exclude the time before.

**Fix.** The last second of such a join is left out if the speaker is near at its end. Leaving out all speech of refused players was rejected: a full
plaza would have no judged time.

**Test.** `NoticeCheckTest.ShareLeavesOutTheEndOfALongJoinByTheDistanceAtThatTime`, which failed before.

**Review.** A model-run reviewer who did not write the change read it against the definition, which leaves out "seconds in which a frame from within
twice the range is lost or late". Verdict: it applies that clause and adds no kind of excuse. It needs captured speech before the speaker's first output,
a join that completes, and a distance of at most twice the range. It removes at most two whole seconds for each such join, from the covered and the judged time alike.
A speaker who is near at the start is judged as before. Two approximations are wider than the definition. Like the older rule, it presumes that such speech
was lost and does not look at the played frames. And it takes the distance at the join's end, not at each capture, so it also counts a speaker who
stops talking and then teleports near within that second. It is stricter for the earlier seconds of such a join. The reviewer did not repeat the plaza run.
