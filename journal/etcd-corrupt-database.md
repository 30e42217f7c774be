# A corrupt database replaced intact ones (durability-1, durability-10, K33)

**Found by** a model-run tester, on real processes.

**How it showed.** durability-1: one flipped bit in one member's `member/snap/db`, then a restart of the cluster. None of
878 bans was readable, and both intact disks were deleted. durability-10: with a zeroed database header every member
exited, and after a few automatic restarts the runbook's step named an intact disk as the one to discard.

**Cause.** The founder was chosen by log position alone, and its database was copied unread. A read of an unrelated key
then counted as proof that the earlier directories could go. A learner copies the leader's database in the same way, so a
rolling restart could spread the damage too.

**Fix.**
- Before it founds, a member runs etcd on a copy of its directory, as the only voter. That etcd must apply a write, and the
  map's records must match their digests and replay to the stored epoch. If an empty store passes and the copy does not, the
  directory is corrupt: the member publishes that, falls back to an earlier directory, and the selection runs again.
- A corrupt disk counts towards the majority only if its log is readable and the founder's reaches as far.
- An unreadable log no longer ends the supervisor. It never counts as an empty disk, and it is kept until a later
  directory has been verified.
- Each voter verifies its running store whenever a new member ID appears, and only then deletes its earlier directories. It
  stops and rejoins if its store fails twice while another member's passes.

| Option | Verdict (reasoned, not built, except the last) |
|---|---|
| A checksum of the file | The file changes under etcd, and may be corrupt before the checksum is taken |
| Parse bbolt in the supervisor | Ties it to a second file format, and does not show that etcd starts |
| Verify after the founding, and roll back | Running controllers commit to the new cluster meanwhile |
| Run etcd on a copy | Chosen. It listens on the member's peer port, where no controller can write to it |

If no etcd can run on the founder at all, it founds unverified and logs `etcd_not_verified`: its log may be the only one
with an acknowledged entry. A full disk is no such case, because the copy then goes to `/dev/shm`.

**Limits.** Only what the map depends on is checked. Between rejoins and recoveries nothing reads a running member's database
but its controller.

**Cost.** One more start of etcd in each recovery, and one read of the map on every member in each rejoin. The tester's
full-disk restart still accepted a write after 1 s.

**Tests.** `EtcdFaultTest.RecoveryPassesOverAFounderWithACorruptRecord`, `RecoveryPassesOverACorruptDatabaseHeaderAndACorruptLog`
and `RejoinDoesNotSpreadTheLeadersCorruptDatabase`, which all failed with the previous program.
`EtcdDiskTest.ReportsAndKeepsACorruptLog` now expects the error in the scan's result instead of a failed scan.

## A running member (operator3-2)

**Found by** a model-run tester. One flipped bit in `/localemix/epoch`, in one running member's database, lost over a third of the acknowledged bans.

**Cause.** Each member evaluates a transaction's conditions on its own database. The damaged member's controller saw a rollback, and its repair
succeeded only there. The others then repaired theirs, and each side overwrote the other's commits. A running member checked its database only after a rejoin.

**Fix.** The last record's key repeats the epoch. Reads, appends and heartbeats now require both to agree, so the damaged member confirms nothing.
Each member also checks its database every 30 s. Confirming each commit with a majority of the members was rejected on paper, for its second round trip.

**Cost.** Each member reads its whole map every 30 s.

**Tests.** `EtcdRecordsTest.AnEpochThatDiffersFromTheLastRecordIsNeitherReadNorContinued`, `EtcdFaultTest.RunningMemberReplacesItsCorruptDatabase`.

**operator3-6,** by the same tester. A damaged record counted as a failed read, so the controller reported `no-quorum`. It now reports `etcd-corrupt`
until its member has replaced the database. Test: `RestoreTest.ControllerReportsACorruptStore`. A store above its quota now logs
`etcd_space_exceeded`, since the runbook's step for `etcd_not_verified` would have discarded it (read, not run).

**check-store2-2,** found by another model-run tester, came from the new condition. With the last record's `version` flipped to 0, a member applied no further append,
passed every verification, and founded the next recovery. Reads now check that field. Test: `EtcdFaultTest.RecordWithADamagedVersionIsNotRead`.
