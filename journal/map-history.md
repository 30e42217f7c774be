# An epoch did not tell which of two maps was newer (operator3-1, operator3-3)

**Found by** a model-run tester, who followed the runbook's recoveries on real processes.

| Bug | How it showed |
|---|---|
| operator3-3 | After a forced recovery from a lagging disk, the next regular backup overwrote the only copy of the later changes |
| operator3-1 | After that recovery, or with all hosts replaced, a restore brought back a removed mixer, dropped a running one and kept old client addresses |

**Cause.** Both decisions took the higher epoch, or the stored map, for the newer one. A repair jumps past the lost epochs, and a new start counts past them.

**Fix.** The map has a `MapHistory`. A first start, a restore and a repair each begin a branch, and record where the branches that they succeed ended.
A backup replaces only one that its history includes. A restore of a backup that the history lacks applies the backup's members, as one into an empty map does.
Replaced hosts look like a new deployment behind the same NAT (operator2-2), so a backup also holds a digest of the controller's `[[members]]`.

| Option | Verdict (reasoned) |
|---|---|
| No repair while a mixer has an empty disk | The operator's restore would make the same jump |
| Compare the epochs' difference with the file's age | A guess, which a copied file defeats |
| Keep every replaced backup | Unbounded space, and the restore stays wrong |

**Cost.** Format version 3, for backups and for records with a history; 0.2.0 cannot read those. Earlier maps are branch 0, with unchanged digests.
A backup of another cluster is no longer overwritten. An earlier backup has no digest, so its members apply only to an empty map.

**Tests.** `LostBranchTest.*`, `RollbackTest.*`, `StoredFormatTest.Version3AddsTheHistoryToVersion2`.

**Faults of that fix,** found by another model-run tester on real processes:

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| check-store2-1 | Such a restore removed a running mixer | It took the running servers from the survey, which is empty while the store is healthy | Reachable servers and added mixers stay |
| check-store2-3, -4 | After a rollback of all disks, the epoch counted past the backup's on the same branch. Two upgraded clusters shared branch 0 | Only a noticed loss began a branch | Each controller's first commit begins one, for about 15 bytes of map |
