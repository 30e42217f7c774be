# Missed and false conflicts between maps (check-store5-1 to -5)

**Found by** a model-run tester, on real processes. Each needs the loss or rollback of most etcd disks.
Every test named below failed before its fix, except those marked as an opposite case or as added with the fix.

## check-store5-1: a repair erased acknowledged bans (fixed)

A former leader was elected again on older disks, and acknowledged 5 bans. A paused mixer resumed, and its map replaced them.
A process began a branch only at its first commit, so it extended the lost leader's branch, and two histories shared one branch ID.
Now a proposal begins a branch unless the previous record is the process's own. It costs one branch entry for each election.

Test: `MapConflictTest.AFormerLeaderDoesNotExtendAnotherLeadersBranch`.

## check-store5-2: two leaders at an equal epoch (fixed)

A paused leader resumed when a new history had exactly its epoch. It answered reads from its own map, and appended a delta that no other controller could apply.
Reads and writes compared only the epoch. Now every append stores its record's digest in `/localemix/head_digest`, and appends and heartbeats require it.
A read that finds another digest at the local epoch does not complete. The next one reads the whole store, and compares the histories.

| Option | Verdict (reasoned) |
|---|---|
| Compare the last record itself | A compaction replaces it |
| Compare the revision of `epoch` | Two histories can reach the same revision |
| Extend the value of `epoch` | Controllers of 0.2.0 could not parse it during an upgrade |

The value repeats the digest. Otherwise a controller could adopt one member's damaged value, and that member would confirm a write that the others refuse.
It costs one small key for each append. An upgraded store lacks the key until its next commit, and writes compare only the epoch until then.
The first version missed a compaction that is due at the resumption: in a test, it replaced the other history's records. It now requires the digest too, at the cost of one read.

Tests: `MapConflictTest.AReadAtAnEqualEpochDetectsTheConflict`, `WritesAtAnEqualEpochAreRefused`, `ACompactionDoesNotReplaceAnotherHistory`, and `EtcdRecordsTest.WritesOnlyAtTheExpectedHeadDigest` (added with the fix).

## check-store5-3: a false conflict with disks from before a restore (fixed, with one case open)

etcd returned to disks from before the latest restore. The controllers froze the map instead of repairing the store, because only the stored map's `restore_epoch` counted.
Comparing the local `restore_epoch` with the stored epoch, as proposed, would lose data: a history that begins on empty or old disks *after* the restore also has lower epochs.
So a restore supersedes the store's map only if the restored history also knows its last branch.

Tests: `MapConflictTest.DisksFromBeforeARestoreAreNoConflict`, and the opposite case `NewCommitsOnDisksFromBeforeARestoreAreAConflict`.

**Open.** If the leader changed between the backup and the copy of the disks, that branch is unknown. It cannot be told from new commits, and an operator must restore.
Only a clock could fix it: this case's test and `NewCommitsOnDisksFromBeforeARestoreAreAConflict` commit the same records, before and after the restore,
and need opposite results.
Collecting the mixers' stored branches in the restore was rejected on paper: they name only the last leader, and none after `--mixers-gone`.
Nothing is lost, and no read is wrong. Test: `MapConflictKnownIssueTest.DisksOfALaterLeaderFromBeforeARestoreAreNoConflict`.

**A failed attempt** trusted the branches' times (`dated-branches.md`): `CompareWithStore` also returned if `PrecedesRestore(stored_map, replica_.GetMap())`.
Simulated, with a restore at 100 s:

| Commit on the old disks | Expected | Without the change | With it |
|---|---|---|---|
| A later leader's, at 50 s | No conflict | Conflict | No conflict |
| At 110 s | Conflict | Conflict | Conflict |
| After the restore, with a clock at 90 s | Conflict | Conflict | No conflict |
| After the restore, by a leader since 90 s that had no outage | Conflict | Conflict | No conflict |

Without a conflict, a repair may overwrite the acknowledged ban. The change trades an operator's restore for lost data, so it was reverted.

## check-store5-4: listing the rejected map kept its addresses (fixed)

An operator restored the conflicting map to list it, and then etcd's. The first restore's history claimed to succeed both maps, so the second kept the current addresses.
Now the restore of a conflicting map inherits only that map's branches. As a cost, `admin backup` refuses to overwrite a backup of the rejected map, as it already did after the other choice.

Test: `ConflictingMapTest.RestoringTheRejectedMapFirstDoesNotKeepItsAddresses`.

## check-store5-5: a controller dropped its map with the lower epoch (fixed)

When the store's next delta did not apply, the controller cleared its map, the only copy of 8 acknowledged bans. Now it first compares the whole store, and keeps a conflicting map.

Tests: `MapConflictTest.AMapWithTheLowerEpochIsKept`, and `ConflictingMapTest` with the parameter (1003, 40).
