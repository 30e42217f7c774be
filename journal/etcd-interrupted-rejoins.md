# A member that died in its rejoin blocked every other rejoin (K32)

**Found by** a developer, as a cost of the design in `etcd-life-cycle.md`.

**How it showed.** With one of five members dead in its rejoin, a second one that restarted stayed out until an operator passed
`--lost-members`. The next restart then ended the quorum, although only one member was down.

**Cause.** A rejoin removes the member's stopped voter, and only one voter may be missing, so that a quorum stays three disks.

**Fix.** The waiting member preempts the other. It removes the other's learner, or its voter if that holds the removal lock, and
gives its own stopped voter the other's address. The number of voters stays four, and the state is that of a member that died before its rejoin.
etcd refuses two members at one address, which orders concurrent attempts. A member preempts after 5 s if the other's supervisor does not
answer, and otherwise after 2 minutes. Each preemption extends both, so two slow rejoins cannot end each other for ever.

**Rejected on paper.** Adding the new voter before removing the old one: six voters need four, so two dead members could end the quorum.

**Cost.** A preempted learner transfers the data again.

**Test.** `InterruptedRejoinTest.DoesNotBlockAnotherRejoin`, for three phases. The learner's phase was run without the fix, and timed out.

A model-run tester then ran 21 preemptions under writes without a loss, and read that a learner could be promoted just before its removal. That removal now takes the lock too.
