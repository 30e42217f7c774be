# A conflicting map hid a later lost branch (check-store7-3)

**Found by** a model-run tester, on real processes.

**How it showed.** After a rollback, one mixer returned with the lost epoch 2, and another restarted with the lost epoch 5. No message named epoch 5.

**Cause.** `MapLog::GetStoreError` returned at the conflicting map.

**Fix.** The message also names a lost branch that the conflicting map lacks. `admin backup --conflicting` still succeeds, because that map exists only in memory.

**Test.** `MapConflictTest.AConflictingMapDoesNotHideALaterLostBranch`.
