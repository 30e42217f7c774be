# A recovery published other bytes than it had verified (operator6-4)

**Found by** a model-run tester, in a run with random disk faults on real processes.

**How it showed.** All etcd members restarted, and one bit of the founder's database flipped during its verification. All three members then had the
damaged record, and the map was unreadable, although two disks had been intact.

**Cause.** The verification and the founding each read the disk.

**Fix.** The founder reads its data once, verifies a copy, and publishes the same bytes. A rejoin has no such gap, since the learner verifies its own copy before it deletes the old one.

**Cost.** During the verification, the founder holds its database in memory twice.

**Test.** `EtcdFaultTest.RecoveryIgnoresDamageThatFollowsTheVerificationsRead`, which failed with the previous program.
