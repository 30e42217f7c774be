# An unused image of 0.2.0 superseded the data of a later cluster

**Found by** a developer, as the remainder of `etcd-unrelated-history.md`.

**How it showed.** Measured with three members. Release 0.2.0 was stopped in a recovery, after it had installed the images. The cluster started from empty disks
and acknowledged a ban. Then one member got its earlier disk back, and after a restart the cluster served the earlier map, without the ban.

**Cause.** Such an image names no cluster of its data, so it counted as the continuation of any disk with a lower position.

**Fix.** An image has the position of the directory that it was made from, and 0.2.0 kept that directory. So the image takes the history of a directory at the same
position on its own disk, or else on another member's. Without one, it supersedes no majority: the members wait, and name both sides.

| Disks, measured once each | Result |
|---|---|
| As above | The ban is kept, with no operator |
| As above, but the earlier disk has only the image | The members wait |
| An upgrade right after the interrupted recovery | The map is kept, with no operator |

| Option | Verdict (reasoned) |
|---|---|
| Always wait at such an image | Stops every upgrade after an interrupted recovery. This was why the bug stayed open |
| Pass over it, as the expected-failure test required | If the founder's disk is lost and another is an old copy, the image may have the only copy of a write |

**Cost.** An operator's step, if the source is gone too, and the image is ahead of a majority.

**Tests.** `EtcdRecoveryTest.UnrelatedImageOfThePreviousReleaseDoesNotSupersedeAMajority`, which replaces `PassesOverAnUnrelatedImageOfThePreviousRelease`, and
`EtcdDiskTest.ImageWithoutAnOriginHasAHistoryOnlyBesideItsSource`. Both failed without the fix. The opposite case is `ImageOfThePreviousReleaseFoundsBesideItsSourceOrAMajorityOfImages`.
