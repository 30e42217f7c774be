# One disk of an earlier history superseded two current ones (durability-2)

**Found by** a model-run tester, on real processes.

**How it showed.** After a start with empty disks and a restore, the cluster restarted with one disk from before that. It
became the founder, and 50 acknowledged bans were lost.

**Cause.** An empty start begins the terms again, and the selection compared positions of unrelated logs. The scan of one
member's directories made the same comparison, and deleted the loser.

**Fix.** Every image already had a random cluster ID. Each directory now has a file `origin`, with the IDs of the clusters that
its data passed through, and a sequence number. A disk supports a candidate only if its cluster is in the candidate's history.
The founder is the newest disk that a majority supports; without one, the members wait. Within one disk, the directory that
was created last decides which history counts.

| Option | Verdict (reasoned) |
|---|---|
| One lineage ID, drawn at an empty start | Misses a fork: all disks restored from copies, and then one of the later disks returns |
| A random first term | Too few bits beside the 10^9 terms per cluster, and the same miss |
| Add every answering member's cluster to the new history | My first idea. An unused image then makes the unrelated disk an ancestor, and it wins the next round |

**Migration.** A directory without `origin` has an incomplete history. Two incomplete histories are compared by position,
as before. A start with empty disks begins a complete one.
Supervisors serve and read the previous status format too, and the image's format is unchanged, so members of both releases
rejoin and recover together.

**Cost.** About 9 bytes per recovery, in the file and in each status.

**Tests.** `EtcdFaultTest.DiskFromBeforeAnEmptyStartDoesNotSupersedeCurrentOnes`, which failed with the previous program;
`RecoversAndRejoinsFromDirectoriesWithoutAnOrigin`; `EtcdRecoveryTest.UnrelatedHistoryNeitherFoundsNorCounts`.

**An incomplete fix (check-tools-2),** found by a model-run tester. A history that began under the previous release stays incomplete,
and any two incomplete ones counted as related, so an upgraded cluster lost 50 bans to a fork of the new release. Divergence
after a common recorded cluster now proves a fork. Test: `EtcdRecoveryTest.PassesOverARecordedForkOfAnIncompleteHistory`.

**A fork that the previous release made** still superseded the current disks, as a developer found by reading. Nothing recorded tells it from
a descendant. Treating such disks as unrelated would lose the descendant's writes when one disk is an old copy and another lags. So the
members now wait, and name both sides, if the majority depends on that question. The cost is an operator's step in the descendant's case.
Test: `EtcdRecoveryTest.WaitsIfTheMajorityDependsOnAnUnrecordedHistory`. It replaces the half of `OneDiskSupersedesAMajorityOfItsAncestors` that required the guess.

**An image that 0.2.0 installed and never used** is in [etcd-unused-image.md](etcd-unused-image.md).

**No bug.** A recovery stalls while members of 0.1.0 run beside newer ones, because 0.2.0 changed the image's path. The upgrade from 0.1.0 replaces all servers together.

**operator3-5,** found by a model-run tester. With one disk of each of two histories, `etcd_waiting` named the abandoned one for `--min-recovery-disks`,
because its term was higher, and that recovery replaced the only current disk. Without a majority, the members now name both and wait until an
operator moves one away. Test: `EtcdRecoveryTest.AnOperatorMustChooseBetweenUnrelatedMinorities`.
