# Choosing the epoch of a restored map

**Problem.** Mixers ignore epochs that they have seen, and a reused epoch would name two maps. A
backup does not know how far the lost history went. The options were compared on paper.

| Option | Result |
|---|---|
| Restore etcd's own snapshot | Reuses every epoch after it |
| The backup's epoch plus a constant | Restoring one backup twice reuses epochs |
| The backup's epoch plus its age in milliseconds | Safe for one backup. Restoring an old backup, and then a newer one, goes back |
| One above the highest epoch that any server cites | Misses the servers that are down |
| The maximum of that and the Unix time in milliseconds | Chosen. Commits are 20 ms apart, so no history overtakes the clock |

Starting every cluster at the Unix time would also cover the loss of all disks at once. It was
rejected because it gives every ordinary cluster 13-digit epochs.

A controller could restore its own copy when it finds etcd empty. That was rejected: a follower can
lack the last acknowledged change, and would lose it silently. An operator decides.

**A store that lacks only its last epochs** is different. It follows a recovery from a minority of the
disks (`etcd-life-cycle.md`), which the operator has already allowed. The leader pushes each epoch to
the mixers before it acknowledges it, so they usually hold what the lost disks held, and a restore from
a follower's copy would discard that. So a controller fetches the map from the mixers. It commits it
once it has the highest cited epoch and reaches every active server. A change is still lost if no
surviving disk or process has it.
