# Release 0.2.0 discards an epoch file with a branch (check-store7-5, open)

**Found by** a model-run tester, on real processes.

**How it showed.** After a downgrade onto an empty etcd, mixers logged `epoch_slot_corrupt`, and the cluster served an empty map until the restore.

**Cause.** 0.2.0 compares the whole slot, padding included, with its own layout before it checks the version. So no slot that it parses has room for a branch.

**Not tried.** Two more slots after the first 8,192 bytes could hold the branch. Each flush would then need two writes, with new states after a crash between them.

**Test.** `EpochFileKnownIssueTest.ThePreviousReleaseParsesAFileWithABranch`.
