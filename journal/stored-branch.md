# A rollback stayed unnoticed for ever once the mixers had restarted

**Found by** a developer, as the remainder of durability-8 (`lost-store-detection.md`).

**How it showed.** Measured on real processes with three sites. A ban was acknowledged while mixer 1 was down. All processes were killed, and
etcd's disks were replaced by earlier copies. Mixer 1 and the control nodes started, and committed 13 mutes. The other mixers started:
every controller was ready, and reads succeeded from a map without the ban.

**Cause.** A mixer's disk held only an epoch, which shows nothing once the new history has passed it.

**Fix.** The epoch file also holds the last branch of the mixer's map (`map-history.md`), and keeps it until a map supersedes it.
If the mixer's map reaches that epoch without the branch, the mixer sends `LostBranchReport`. Controllers then report `etcd-lost-data`, repair nothing,
and save a backup only with `--allow-incomplete`, until a restore. In the same run, all three did so, and restoring the regular backup
brought the ban back. With the disks left in place, they stayed ready.

| Option | Verdict (reasoned) |
|---|---|
| Store the map's digest | Nobody keeps the digests of past epochs, so it could be compared only at an equal epoch |
| Send the branch as a `ConflictReport` | The controller could not tell a map that is still downloading from one that is gone, and an operator might restore before saving it |
| Store the whole map | It would also save the changes, but each mixer would rewrite tens of megabytes |

**Cost.** Version 2 of the epoch file; version 1 still opens. One more peer message. After such a loss the map is frozen, and a mixer that restarts
does not serve, until an operator restores. A mixer with the `data` of another deployment now causes that state with a low epoch too.

**Tests.** `OvertakenRollbackTest.*`, of which all but `IsNoticedWhenTheMixersReturn` failed without the stored branch; `EpochFileTest.*Branch*`;
and for the opposite case `LostDataTest.AMixerThatMissedElectionsAndARestoreReportsNoLoss`.

## Until such a mixer answers: no fix is possible

Until then, reads lack the lost changes and epochs are reused. Every disk and process that answers is in the state that it would have if those changes
had never been made and the silent mixers were dead, and in that state the controllers must serve. A change may be on a single mixer, so
only waiting for all of them would help, and one dead mixer would then block every write after a restart.

Tests, expected to fail: `LostDataKnownIssueTest.AnUnforcedRollbackReusesNoEpoch` and `NoReadLacksAChangeAfterAnUnforcedRollback`.
The first holds the assertion that `UnforcedRollbackTest.IsNoticedAfterNewCommits` used to switch off. That test became `IsNoticedWhenTheMixersReturn`,
which also checks the earlier epochs, the mixers' cited epochs, every controller and the saved map.
