# An etcd member with an old or empty disk

**Problem.** Raft assumes that a disk never goes back. Suppose a write is committed on A, B and C, and
C is then restored from a copy. C, D and E are a majority without that write.

| Option | Verdict |
|---|---|
| Rejoin as a learner only if the disk is empty | Misses the old disk |
| Keep a marker of progress beside the data | A restored disk has the old marker too |
| Rejoin as a learner at every start | Chosen while the others have a quorum. Measured on loopback: 0.2-0.3 s from etcd's start to its promotion, and 7.2 s for a rolling restart of five members |

**Without a quorum** there is nobody to catch up from, yet a whole cluster must restart. Waiting for all
five and starting them together is not enough: C, D and E can still elect each other. So the supervisors
compare logs and start only the most up-to-date majority. A leader then needs the vote of the best log.
etcd answers no request without a quorum, so the supervisor reads the position from the write-ahead log
and serves it on a port of its own. A test compares that position with etcd's own. Measured: 5.3 s until
all 22 processes of a killed cluster are ready.

**The cost** is availability of the map: after the loss of a quorum, recovery waits for every member or
for an operator's `lost_members`. A grace period instead of that would lose the write above, and voice
does not depend on etcd. While a member rejoins, there is also one voter fewer.

**What remains.** If members were in the middle of a rejoin when the quorum was lost, the number of voters
is only bounded. The supervisors try the lower bound, and add a member after each 5 s without a leader.
An old disk together with a partition during exactly that recovery is not covered.

**Wrong guesses.**

- Starting five new members at once looked fastest, but `cluster up` took 5.1 s. A new member queries its
  peers, which listen but do not answer yet. With the first member started alone: 1.20, 1.28 and 1.18 s.
- A random free range of ports looked safe enough. Two tests chose overlapping ranges within the first
  hour, so the planner now holds a lock on its range.
- The launcher's lock was a POSIX record lock, which names its holder. `cluster up --foreground` lost it
  by reading its own status, because closing any descriptor of the file releases such a lock.

**Open: no quorum after a long run.** After 30 minutes of `localemix-loadtest --random-faults --seed 32`
(300 Opus players, 5 sites, 2 mixers each), the final read failed because etcd had no quorum. The logs were
not kept. In a 2-minute run, rejoins queued behind etcd's limit of one learner for over 15 s, and one failed.
