# Incarnations replace dated branches

**Problem.** A restore had to tell the histories that it overrides from those that go on after it. It compared wall-clock times
(`dated-branches.md`, `restore-epoch-in-the-future.md`). Four expected-failure tests showed the result: two silent losses of an
acknowledged ban, and two false conflicts. Each earlier fix had added a rule, and needed another.

**Decision.** A restore lists what it discards, as pairs of a branch and its last epoch. Anything else conflicts. The list has the controller's own map,
the conflicting maps that it has saved, and the branches that mixers report from their disks. An epoch is an incarnation and a counter in one 64-bit number,
so the wire, the checker and the API did not change. Epochs that 0.3.0 took from the clock are incarnations of about 400, and need no migration.

| Option (reasoned) | Verdict |
|---|---|
| Discard a known branch at every epoch | A leader on other disks can extend it after the restore. That is one of the silent losses |
| Discard everything of a lower incarnation | So is this: a history on empty disks has incarnation 0, whenever it began |
| Mixers keep storing only their last branch | Old etcd disks may end with an earlier leader's branch, which nobody would name. So they store the last 48 |
| Mixers always report their branches | A restore would then discard a map that only a mixer's memory holds, unsaved. They report them only if they no longer hold that map |
| A new incarnation counts from 0 | Two restores without a common witness would share epochs, which the clock had prevented. The counter starts at 31 random bits |
| A structure of two numbers | It changes every packet and the checker. 21 bits of incarnations fit into JavaScript's exact integers |

Deleted: the time in a branch's ID, `restore_epoch`, `min_restore_epoch`, `SelectUnusedEpoch`, and the branch that began after each outage.

## What cannot be had

`DisksOfALaterLeaderFromBeforeARestoreAreNoConflict` and `NewCommitsOnDisksFromBeforeARestoreAreAConflict` committed identical records, and the restoring
controller knew the same in both. No rule without a clock passes both as they were written. Their fixture lacked what a real restore into an empty store waits for: a mixer's
answer. It now passes the branches that a mixer had stored at the restore. `DisksOfAnIntermediateLeaderFromBeforeARestoreAreNoConflict` and
`AMixerThatWasStoppedDuringARestoreReportsNoLoss` check the same with whole controllers and followers.

For the same reason, `AHistoryFromBeforeItIsNoConflict` has become two tests. A history that no answering server knew is now a conflict even if it is older than the restore:
its records equal those of `ACommitAfterARestoreIsAConflictDespiteASlowClock`. That costs a second restore after `--mixers-gone`, or if a stopped mixer was
ahead of all others, even by a placement change. It loses nothing, and the map has changes that the operator had not seen.

## Two more losses, found by a property test

`RandomHistoryTest` lets three logs commit, restart, repair and restore while the store moves between copies of its disks. A ban may vanish only after a restore has seen it.
Both faults that it found were older than incarnations, and took an epoch for the name of a map.

| Fault | Failing seeds (simulated) | Fix |
|---|---|---|
| Conflicting maps were keyed by epoch, so a second one of that epoch was dropped | 3 of 1,000 | They are told apart by their last branch |
| A rolled-back store was compared once for each epoch, so a restore overwrote another history of that epoch unseen | Then 2 of 20,000 | The head digest counts too |

With both fixes, 30,000 seeds pass. The test has no mixers.

## Saved maps

| Question | Decision | Why |
|---|---|---|
| Who saves the replaced map | The controller, not the CLI | The HTTP API needs it too, and only the controller can exclude a commit between the copy and the restore. It proposes nothing else meanwhile |
| The name of an automatic backup | Its epoch and branch, not `latest` | After a start on empty disks, `latest` would be the empty map |
| Which ones are deleted | Those of the same incarnation that the new one includes | Every controller keeps the last map before each restore and each loss |
| While the store is rolled back | No automatic backup | An older map would get a newer file |
| Whether a backup on disk is evidence of a loss | At first no, now its epoch is | It freezes a deployment that an operator resets in place. But without it, a cluster [served an empty map](right-answers-check.md) beside backups of its bans |

**Cost.** Format version 4, and version 3 of the epoch file. `restore_epoch` of version 3 is dropped: a mixer that has been stopped since before a restore by 0.3.0, and was ahead of that
restore's history, causes one report. Each controller writes a changed map at most every 10 s.

## Elections that a restore lacks

A stopped mixer that was ahead only by an election or a placement caused a second restore. Its epoch file now has the last epoch with any other change, and a later incarnation
need only include that. Storing branches only up to that epoch would be simpler, but a restore needs the later ones to recognize old etcd disks.
Within one incarnation the report stays, because there it reveals a rollback. A snapshot counts as a change, since it does not date its contents.
