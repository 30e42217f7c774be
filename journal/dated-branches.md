# An earlier restore hid a later conflict (operator6-3)

**Found by** a model-run tester, on real processes.

**How it showed.** A cluster had once been restored. All servers started without their volumes, and acknowledged three bans. Then etcd got its disks back.
The bans vanished from six running servers, and the cluster stayed ready.

**Cause.** A map with an epoch below the latest restore's counted as one that the operator had decided against. A restore's epoch is the Unix time in milliseconds,
so that also held for every history that began later on empty or old disks.

**Fix.** A branch's ID now holds the time at which it began. A restore supersedes a branch that its history does not know only if that began earlier.
All five comparisons use `MapHistory::HasRestoreAfter`.

| Option | Verdict (reasoned) |
|---|---|
| Supersede only known branches, as the tester proposed | A restore does not know the branch that it rejects, nor those of stopped mixers. Each returning one would freeze the map again |
| A field for the time | The same effect, but it changes the stored map, backups and the epoch file. Earlier IDs are odd, so an even one marks a time |

**A wrong first version** used the time for known branches too, and dated a restore only by its controller's clock. Two existing tests, whose restores have slow clocks, then showed false conflicts.
A restore's epoch now also exceeds the start of every branch that its controller holds or a mixer reports (`EpochReply::min_restore_epoch`),
unless its new history has that branch (`restore-epoch-in-the-future.md`).

**Cost and limits.** The time only withdraws an exemption, so no clock hides a conflict that was reported before. A branch from a fast clock, on a mixer that is down during
the restore, can require a second restore. A branch that is dated before the restore still counts as rejected, even if its clock was slow.

**Tests.** `EarlierRestoreTest.*`. All but the opposite case, `AHistoryFromBeforeItIsNoConflict`, failed without the time.

## A branch that went on after the restore (fixed, with two cases open)

**How it showed.** Only in a unit test. A leader was paused while an operator restored into another etcd. It resumed on its old disks, and acknowledged a ban
on its branch from before the restore. When the restored disks returned, the ban vanished without a conflict.

**Fix.** The first proposal after 3 s without an answer from the store begins a branch. A proposal that spans the outage stays on the old branch: it is concurrent with the restore.
Its commit sets `is_last_record_own_`, so the outage needs its own flag. A command is planned after a read that starts after its arrival, so its branch's time is never from before that.

**Cost.** An outage or pause of the leader adds one branch of about 15 bytes, or two if it proposes during it. Commits without an outage add none.
As with elections, branches are never pruned, so the history grows with the number of outages. The false conflict of `conflict-detection.md` now also follows
an outage between the backup and the copy of the disks (`MapConflictKnownIssueTest.DisksWithALaterOutageFromBeforeARestoreAreNoConflict`). It loses nothing.

**Tests.** `EarlierRestoreTest.ABranchThatGoesOnAfterARestoreIsAConflict`, `AProposalThatSpansAnOutageDoesNotHideALaterCommit` and
`MapConflictTest.NewCommitsOfTheBackupsLeaderAfterARestoreAreAConflict` failed without the fix. `AnOutageAddsOneBranchAndNoConflict` checks the growth, a follower, a mixer's replica and the replacement of a backup.

**Open**, in `EarlierRestoreKnownIssueTest`:

| Case | Test | Why |
|---|---|---|
| The leader's clock still shows a time before the restore | `ACommitAfterARestoreIsAConflictDespiteASlowClock` | Its records equal those of a commit before the restore, which must be no conflict |
| Two etcd clusters run at once, so the leader has no outage | `ACommitToASecondRunningStoreAfterARestoreIsAConflict` | It needs a time in every commit, in the stored map and the epoch file. That was not tried |
