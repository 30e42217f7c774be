# A repeated forced recovery lost its marker (check-tools-4)

**Found by** a model-run tester, on real processes.

**How it showed.** Of three members, one lagged, one was empty and one was declared lost. With `--min-recovery-disks 1`, the
first published its image, but its disk was full. After its restart the store had no `forced_recovery` key, so the controllers
went on from an old map while the mixers were paused. 10 acknowledged bans were lost, with no error.

**Cause.** The empty member had installed the image, which no leader ever wrote to. `CanLoseCommits` counted that copy of the
founder's data as a second disk, which made a majority. The positions tied, so the founder used its own directory, without the key.

**Fix.** A status says whether the disk has never voted, and `CanLoseCommits` does not count such a disk. It still
counts for the permission to recover, so the operator need not give the flag again. I rejected two changes that need no new
field, without running them. Ignoring every member whose `max_term` is a founding term would mark each interrupted ordinary
recovery. Preferring the image on a tie fails if that image is corrupt.

**Cost.** If an ordinary recovery is interrupted, and its majority then loses a disk, the next one is marked although it loses nothing.

**Tests.** `EtcdFaultTest.MarksTheRepetitionOfAnInterruptedForcedRecovery`, which failed without the fix,
`EtcdRecoveryTest.UnusedImageDoesNotRuleOutLostCommits` and `EtcdDiskTest.ReportsADiskThatHasNeverVoted`.

## A learner counted too

The tester also read from the code that a learner's partial log counts as a disk. With one such disk and two empty ones of five,
a recovery began by itself and left no key, although only two disks had ever voted. A learner's directory now holds the file
`learner` until the member first serves as a voter, and does not count in `CanLoseCommits` meanwhile. A crash just after the
promotion leaves the file, which can only cause a needless key. Such a recovery still needs no operator.
`EtcdFaultTest.MarksARecoveryWhoseMajorityIncludesALearner` failed without this. It shows the missing key; I did not reproduce a lost write.
