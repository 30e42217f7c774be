# A returning server's map erased later changes (check-store4-2)

**Found by** a model-run tester, on real processes.

**How it showed.** All control hosts were replaced while a mixer was paused. The cluster started from empty disks, and acknowledged 5 bans.
The mixer resumed, the bans vanished, and `cluster status` succeeded.

**Cause.** `StoreRepairer` committed the map with the highest epoch, although it did not succeed the store's. Tests showed the same mistake
in two more places. A returning controller repaired the store with its own map. A returning mixer with the lower epoch dropped its map unnoticed.

**Fix.** A map that another one does not succeed is kept as a conflicting map, until a restore.
- A controller checks each fetched map against its own. After a rollback it reads the whole store, and checks its own map against that, before any repair.
- A mixer still takes the higher epoch, so that it serves. It keeps the replaced map and reports it to the controllers, which fetch it.
- A controller with a conflicting map reports `etcd-lost-data`. `admin backup --conflicting` saves that map.
- The history records the latest restore. A map with a lower epoch is no conflict, since an operator has already decided against it.

| Option | Verdict (reasoned) |
|---|---|
| Refuse the fetched map, and keep nothing | The operator's restore would destroy the only copy of the older bans |
| Merge the maps | Their common ancestor is gone, so a ban cannot be told from an unban |
| A mixer refuses the other history | It would make no decisions until an operator acts |

**A wrong first version,** caught by reading: conflicts ended only below the restore's epoch. A controller that fetched the restored map from a mixer,
before it read it from etcd, would have kept that as a conflict for ever. A conflict now also ends once the local history includes it.

**Cost.** After an unnoticed loss, even one new commit makes an operator choose, and the map is frozen until then. Servers hold a second map meanwhile.
A repair reads the whole store once more.

**Still open.** Until the server returns, answers lack the lost changes and epochs are reused (`LostDataKnownIssueTest`). If it restarts first, its map is gone,
and only its [stored branch](stored-branch.md) shows the loss. Later finds are in [conflict-detection.md](conflict-detection.md).

**Tests.** `ConflictingMapTest.*`, `UnforcedRollbackTest.IsNoticedAfterNewCommits`, and for the opposite case `LostDataTest.AMapFromBeforeARestoreIsNoConflict`.
