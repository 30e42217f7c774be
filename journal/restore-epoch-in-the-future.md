# A past fast clock dated a restore in the future (check-store7-1, -2 and -4)

**Found by** a model-run tester, on real processes.

**How it showed.** One commit had a clock that was 1 hour ahead. A later restore, with right clocks, got an epoch in the future. It then hid the conflict of
`dated-branches.md` again (-2). A restore of its backup got a lower epoch than that backup, so a returning mixer's older map erased three acknowledged bans (-1).

**Cause.** `SelectUnusedEpoch` exceeded the start time of every branch, although `HasRestoreAfter` uses the time only for unknown ones. It also ignored the backup's epoch.

**Fix.** The epoch exceeds the last epoch of every branch of the new history, which includes the backup's, and the start time only of branches that this history lacks.
The tester proposed to exceed the start times of the backup's branches too. That would keep -2 (reasoned).

**Tests.** `FastClockBranchTest.*` and `ARestoreWithASlowClockExceedsTheEpochOfItsBackup`.

**Limits (reasoned).** A restore is still dated in the future if its own clock is ahead, or if it rejects an unknown branch from a fast clock. A backup without a history gives no lower bound.
A controller keeps only the highest time that mixers report, so a known branch can mask an unknown one. That can require a second restore, and loses nothing.

**Open (-4).** A stopped mixer's unknown branch that is dated after the restore causes a false `etcd-lost-data` (`ARestoreSupersedesTheBranchOfAStoppedMixer`).
No fix was tried: its record equals that of a branch which did begin after the restore, and must be reported.
