# A recovery from too few disks can lose acknowledged changes (K1): no fix is possible

**Found by** a developer, in the design of the recovery (`etcd-life-cycle.md`).

**How it shows.** A write is on members 2, 3 and 4. Member 2 gets an earlier copy of its disk, and an operator declares 3 and 4 lost.
The recovered cluster lacks the write. `--min-recovery-disks` does the same if all three disks are gone.

**Cause.** Every copy in etcd is destroyed, which takes faults of a majority.

**Why no fix is possible.** No disk has the data. The three remaining disks also equal those of a cluster that stopped before the write,
so a rule that refuses this recovery refuses every use of `lost_members`.

The controllers limit the damage. They commit the map again from a running server that has it, and report `etcd-lost-data` if only a mixer's disk
knows of it (`lost-store-detection.md`, `stored-branch.md`). After `--min-recovery-disks` they first wait for every member.

**Rejected on paper.** The same wait after `lost_members`. The lost sites' servers never answer, so each such recovery would end in an operator's
restore of the same incomplete map. That restore would also silence the later report of a mixer that knows of the loss.

**Test,** expected to fail: `EtcdKnownIssueTest.LostMembersAndAnOldDiskLoseNoWrite`.
