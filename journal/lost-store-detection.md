# A store that has lost data: operator-1 and durability-8

**Found by** model-run testers, on real processes.

**operator-1.** All etcd disks were lost, and the controllers started before the mixers. They committed the initial map
after 500 ms. Once a mixer cited its stored epoch they reported `etcd-lost-data`, and the documented
`admin backup --linearizable false` replaced the good backup with that empty map. Until a mixer started, they had
also accepted writes and answered that nobody was banned.

**durability-8.** After a recovery with `--min-recovery-disks 1` from a lagging disk, restarted controllers committed 15
changes while the mixers were paused. The new history overtook the lost one, so no epoch was ever "too high": 10 bans
vanished, 10 epochs had two digests, and `cluster status` succeeded.

**operator2-1.** With no restart at all, the same command saved the copy of a lagging or isolated follower over a newer backup.

**Cause.** A controller took silence for agreement. It learned of a loss only if a server happened to cite a higher epoch
before the next commits.

**Fix.**
- `EpochSurvey` asks every member and every other reachable peer for its map's epoch and its highest seen epoch.
  Reachability was not enough, since a restarted mixer cites no epoch.
- A controller leads, or commits the initial map, only after a mixer has answered it since its start. Reads of an empty store get 503.
  The first version applied this only to an empty store; the test for the remaining case showed how cheap the general rule is.
- A recovery from too few disks leaves the key `forced_recovery` in etcd. Deltas and heartbeats are conditional on its
  absence, so even a proposal that was pending during the outage cannot commit. Controllers treat the store as rolled
  back, fetch the newest map, and commit it once every member has answered. That snapshot, or a restore, deletes the key.
- The repair now awaits draining mixers too: a paused one may hold the only copy.
- Controllers also fetch the map if the store is empty, so the copy that an operator saves is the newest one.
- `GET /v1/backup` refuses a copy below the highest committed epoch, unless `allow_incomplete` is passed.

**Rejected on paper.** Refusing such a backup outright: after a power loss, etcd's copy may lack two epochs and still be
a week newer than the regular backup. Requiring every mixer before the initial map: one missing host would block a first
start. Requiring every server after each whole-cluster restart: one dead mixer would block all writes, even its removal.

**Cost.** A starting controller needs one running mixer to lead. After a forced recovery with a member that cannot return, and after a rollback with
a stopped, drained mixer in the map, the operator must save and restore a backup.

**Still open.** A rollback that no operator forced, such as a majority of disks restored from old copies, leaves no marker.
It goes unnoticed if every controller has restarted too, the first mixer to answer lacks the lost epochs as well,
and all that have them stay silent until the new history has overtaken the lost one. A silent mixer looks like a dead one, so
only waiting for every member after every restart would prevent that
 (`LostDataKnownIssueTest.*`). It is now noticed afterwards (`conflicting-maps.md`, `stored-branch.md`).

**Tests.** `LostDataTest.*`, `EtcdRecordsTest.OnlyASnapshotIsAppendedAfterAForcedRecovery`.

## check-store-1, -4 and -5: gaps of the survey

**Found by** a model-run tester, on real processes, after the fix above.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| check-store-1 | With all mixers gone, restarted controllers refused the commands that replace them | Nothing ended the wait for a mixer | After 3 s, any controller commits changes of members and restores, without leading |
| check-store-4 | After a rollback, a linearizable read returned 0 of 10 bans while writes got 503 | Reads ignored the survey | They wait for it, and are repeated if it reveals a later epoch |
| check-store-5 | A configuration without mixers, or a removed mixer's answer, ended the survey | It ended before the store was read, and counted any non-controller | It starts after the first read, and counts the stored map's mixers |

A change of members is a delta, not a snapshot with an unused epoch: that would overtake lost epochs at once and hide the rollback.
A timeout for all commands was rejected on paper, since a backend's bans would then overtake them with no operator involved.

**Cost.** A restarted controller that reaches no mixer serves no linearizable read. `add-mixer` and `remove-mixer` wait for that
refusal, and then read the controller's copy. An operator who changes members while the mixers are only paused, after an unforced
rollback, can reuse epochs, as in the open case above.

**Tests.** `LostDataTest.MembersCanBeReplacedAndRestoredAfterAllMixersAreGone`, `NoLinearizableReadBeforeAMixerAnswers`,
`TheSurveyAwaitsTheStoredMixersThatTheConfigurationLacks`, `ARemovedMixerDoesNotEndTheSurvey`.

## operator3-4: the copy of an isolated controller

**Found by** a model-run tester, on real processes. The documented recovery saved and restored the old map of a controller that was cut off,
and so erased 10 bans that the other sites held. The CLI took the first answer, and that controller knew of no loss.
`admin backup --linearizable false` now asks every controller, fails if any knows of a lost epoch, and saves the newest copy.
It downloads one backup from each. Tests: `BackupCommandTest.*`.
