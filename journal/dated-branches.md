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
A restore's epoch now also exceeds the start of every branch that its controller holds or a mixer reports (`EpochReply::min_restore_epoch`).

**Cost and limits.** The time only withdraws an exemption, so no clock hides a conflict that was reported before. A branch from a fast clock, on a mixer that is down during
the restore, can require a second restore. A branch that is dated before the restore still counts as rejected, even if its clock was slow or its leader went on committing.

**Tests.** `EarlierRestoreTest.*`. All but the opposite case, `AHistoryFromBeforeItIsNoConflict`, failed without the time.

**Open.** `EarlierRestoreKnownIssueTest.ABranchThatGoesOnAfterARestoreIsAConflict`. A time in every commit would cover that leader, though not a slow clock. It changes the stored format, and was not tried.
