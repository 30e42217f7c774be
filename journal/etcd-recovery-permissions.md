# An operator's permission outlived its incident (durability-3, durability-12, K1, K32)

**Found by** a model-run tester, on real processes.

## durability-3

**How it showed.** Two members were restarted with `lost_members`, and the third was replaced. Much later one of the two came
back with an old disk, the recovery did not wait for the third, and 50 bans were lost.

**Cause.** The setting applied for the life of the process, and in `config.toml` at every start.

**Fix.** A supervisor polls the members that it declares lost, and drops a name when its member answers. If the name came from
the file, it stores that with the file's modification time, so a restart does not renew it, but a new edit does. A disk can
roll back, so a recovery also needs the declaration from every member that answers: one revocation is enough.
`--min-recovery-disks` ends with the first quorum. In the file it stays a standing policy, which the load test uses, and the
runbook says to reset it.

**Cost.** While a declared member's host drops packets, each step of the supervisor waits 2 s for it.

**Tests.** `EtcdFaultTest.LostMemberIsAwaitedAgainAfterItsReturn`, which failed with the previous program, and
`EtcdRecoveryTest.MemberIsLostOnlyIfAllOthersDeclareIt`.

## durability-12

With every disk empty and one host gone, `etcd_waiting` asked for `--min-recovery-disks 0`, which means a majority. Every
generated `config.toml` has that 0, so its meaning cannot change. Instead, 1 now also accepts empty disks, and the message
names it. The message for silent members now lists all of them, since a second `--lost-members` replaces the first.
Test: `EtcdRecoveryTest.NamesTheFlagThatStartsEmptyDisksWithoutALostMember`.

## K1 and K32 cannot be fixed

Take members A, B and C, with C down, and A restarted. In one execution A and C acknowledged a write that B lacks, and A's disk
is a copy from before it. In another there was no such write. A and B have the same state in both. If they go on, the first
execution loses the write; if they wait, the second is frozen. They wait (K32). An operator who overrides that in the first
execution loses the write (K1), which is on no disk that the recovery can read.
Tests, expected to fail: `LostMembersAndAnOldDiskLoseNoWrite` (K1) and `RestartedMajorityServesWithoutTheOtherMembers` (K32).

## `min_recovery_disks` in a file applies once

It was a standing policy, and the runbook asked the operator to reset it. One who forgot permitted every later recovery from too few disks.
Now the member's first quorum writes `min_recovery_disks.used`. Unlike the revocation of `lost_members`, that file is beside `config.toml`, because the next
incident destroys the data directory. It does not hold a modification time either, so editing another key renews nothing.
The load test wipes disks while the survivors keep running, so it sets `min_recovery_disks_scope = "always"`.
Test: `EtcdFaultTest.MinRecoveryDisksInAFileAppliesOnce`.
