# An etcd member with an old or empty disk

**Problem.** Raft assumes that a disk never goes back. Suppose a write is committed on A, B and C, and
C is then restored from a copy. C, D and E are a majority without that write.

| Option | Verdict |
|---|---|
| Rejoin as a learner only if the disk is empty | Misses the old disk |
| Keep a marker of progress beside the data | A restored disk has the old marker too |
| Keep the member ID, and copy another member's log | Not built. The member forgets its votes, and no running majority can say what they were |
| Rejoin as a learner at every start | Chosen while the others have a quorum. Measured on loopback: 0.2-0.3 s from etcd's start to its promotion, and 7.2 s for a rolling restart of five members |

Without a quorum there is nobody to catch up from, yet a whole cluster must restart. etcd answers no
request then, so each supervisor reads its write-ahead log and serves the position on a port of its own.

## First design: restart the most up-to-date majority

The supervisors waited for all five, and started the best three with their own disks, so that a leader
needed the vote of the best log. Measured: 5.3 s until all 22 processes of a killed cluster were ready.

After 30 minutes of `localemix-loadtest --random-faults --seed 32` (300 Opus players, 5 sites, 2 mixers
each), etcd had no quorum. I suspected the queue behind etcd's limit of one learner, and the wait for all
members. Both only cost time. A 420 s run with logs lost the quorum after about a minute, and ended
with an empty store. The causes:

| Defect | Effect |
|---|---|
| Each starting member removed itself, without waiting for the others to be promoted | Three voters or fewer. A write was then acknowledged on two disks, a minority |
| A voter with an empty disk can be removed only by a quorum | Two wipes during one rejoin ended the quorum for good, although no data was lost |
| A rejoin erased its disk before it caught up | One copy fewer exactly when the cluster was weakest |
| Promotion relied on etcd's check | That accepts a learner with 90% of the log (`readyPercent`) |
| The schedule wipes three of five disks eight times | No recovery existed for that but a restore. The simulator's store ignores wipes, so 10,000 schedules had not shown it |

## Second design: found a new cluster

All members stop. The one with the best log appends entries that replace every member ID, and the others
copy its data. etcd never resumes from a disk, so an old disk cannot vote, whatever the partition. The
first start is the same procedure with empty disks. Each cluster starts its terms at the next multiple of
10^9, so that logs of different clusters stay comparable.

| Option | Verdict, from etcd 3.4.23's source |
|---|---|
| `--force-new-cluster` | `restartAsStandaloneNode` discards entries past the member's own commit index, which can include acknowledged ones. It leaves one voter, followed by four rejoins in sequence |
| `etcdctl snapshot restore` | Copies only the database, which lags the log |
| Write the log ourselves | Chosen. It ties the supervisor to etcd's file format, which process tests check against the installed etcd |

A compare-and-swap lets only one member be out at a time, so a quorum is always three disks.

Measured with intercontinental delays and continuing faults, in the same 30-minute run: 36 clusters
were founded and 31 learners promoted, and none of 3,230 acknowledged changes was lost. From the founding
to the first linearizable read took 2.8 s at the median and 8.6 s at most. A learner took 10.3 and 23.6 s.

**Loss of most disks.** The survivors may lack acknowledged entries, and nothing can prove otherwise.
Three members whose volumes are merely not mounted look the same, and a recovery would then supersede
their data. So by default the members wait, and name the flag `--min-recovery-disks`. The load test sets
it to 1, which keeps its schedule and its checks unchanged. `map-restore.md` has the controllers' part.

**The cost** is availability of the map. A recovery waits for every member or for `lost_members`, and so
does a rejoin behind a member that died during its own. A grace period instead would lose the write
above, and voice does not depend on etcd.

## Other wrong guesses

- Starting five new members at once with `--initial-cluster-state=new` looked fastest, but `cluster up`
  took 5.1 s. Such a member queries its peers, which listen but do not answer yet. With the first member
  started alone: 1.20, 1.28 and 1.18 s. A member that starts from an image makes no such query.
- An image first used the stopped members' own random numbers as their etcd IDs. If the founder died before
  anyone fetched it, its next image removed those IDs and added them again, which etcd refuses. The members
  exited. The random-kill test hit that once; a founder now draws new IDs for every image.
- A random free range of ports looked safe enough. Two tests chose overlapping ranges within the first
  hour, so the planner now holds a lock on its range.
- The launcher's lock was a POSIX record lock, which names its holder. `cluster up --foreground` lost it
  by reading its own status, because closing any descriptor of the file releases such a lock.

## What the first complete run found

With a verdict at last, the run showed gaps of up to 5.1 s for 19 listeners, all at one instant. etcd had
been without a quorum for 23 s, under a series of faults, so the mixers restarted meanwhile did not serve.
They did answer their peers, which therefore listed them in directories and as standbys. A client knows
one mixer for each site, so they hid the serving ones. The simulated schedules had not shown it: their
store recovers at once. Such a mixer now announces itself like a departing one. Simulated with the same
faults and 150 players, the longest failover gap fell from 4,813 to 698 ms.

A second run, started before that fix, lost none of 3,362 acknowledged changes, and a controller repaired a
rolled-back store on the way. In the same outage only one site still served. A player who joined waited
5.7 s, probably because its token named only the mixer that held 214 listeners at a capacity of 200. So
while most sites are unavailable, only measured overload now refuses a join. A player still waits if none
of its token's bootstrap addresses serves.

A third run, with the first fix only, lost none of 3,422 acknowledged changes. It had four violations, which
the second run had too: a join of 2.3 s during which two sites were killed, and three `physics` notices for
one pair whose best route is 97 ms, after a site had been paused for 6.5 s.

## Review against etcd's source

A model that had not written the recovery compared it with the source of etcd 3.4.23 and with later changelogs.

| Finding | Change |
|---|---|
| Any invalid record counted as a torn write. etcd's `isTornEntry` requires the last segment and a sector of zeros. A corrupt first record thus made a disk look empty, and it was deleted; a single member would then found an empty cluster | The same rule as etcd's. Other damage is an error that names the file, and nothing is deleted |
| The process test called one changed byte a torn write | It now zeroes from a sector boundary. Unit tests require an error for a changed byte |
| Before 3.4.21 and 3.5.5, etcd can apply and acknowledge an entry that is not yet in its log (`shouldWaitWALSync`) | Those versions are refused. Tried with 3.4.16 |
| No version was checked, and 3.7 no longer loads the snapshot files as 3.4 does | 3.6 and later are refused, since neither was available to test. All life cycle tests pass unchanged with 3.5.16 |

etcd's own tools still cannot replace the code, for the reasons in the table of the second design. Choosing the
founder also needs the last entry of a stopped member's log.

## Power loss on five machines

Five virtual machines of two cores ran the package as in the deployment guide, without systemd, and with round
trips of 40-90 ms. A power loss killed a machine's processes and dropped its unsynced writes. A sixth machine ran
ten `localemix talk` clients in pairs, muted new player IDs through random controllers, and put keys straight into
etcd, because a controller would repair a rolled-back map. Afterwards it read both from every machine.

| Series | Faults | Recoveries | Acknowledged mutes, keys | Lost |
|---|---|---|---|---|
| etcd 3.4.23 | 65 power losses: each machine, pairs with both leaders, one and none, during rejoins, and 43 at random about 5 s apart. Five pauses and four partitions | 11 | 7,377, 4,178 | 0 |
| Upgraded to 3.5.16 by its faults | 49 power losses: three machines with mixed versions, all five, and 40 at random about 4 s apart | 8 | 1,630, 1,027 | 0 |
| New machines, commit b2fc79c | 10 power losses of up to three machines, one during a rejoin. A partition and a pause | 1 | 2,269, 1,319 | 0 |

No epoch had two digests or went back. With at most two members out, writes paused for up to 3.5 s. A rejoin took
4-13 s, and two members rejoin in turn. A third loss within that time ends the quorum until all five run.

A listener's level events, normally 0.1 s apart, paused for at most 0.6 s, with two exceptions. The loss of all five
machines silenced everybody for 10.7 s. In a partition of the servers into two, two and one, two pairs stayed on
different sides, so two listeners had only `incomplete` notices for its 20 s. Equal partitions now have a
tie-break, and the same partition cost 0.52 s in the third series.

The run also found two faults of the CLI. With two silent hosts first in its list, an admin command failed after
12 s; with a connection timeout of 2 s it succeeds in 4.4 s. And `cluster status` reported running servers as
down. It took 3 s and 410 MB, because it probed them from the mixers' thread pool, which pre-faults memory. On
plain threads it takes 15 MB.

The checker cannot judge faults that it did not inject. So the same five machines then ran the load test with
`--hosts`, 150 Opus players and seven isolations and pauses in 120 s. Seeds 51 and 52 had no violation, and
gaps of at most 793 and 900 ms. Two earlier runs had none either, but were invalid: the network between the
hosts lost bundles, which the load test did not yet repeat.

## Can etcd's own restore replace the log writer?

No. After a power loss of every site, an acknowledged write may exist only in the logs. etcd's
[recovery guide](https://etcd.io/docs/latest/op-guide/recovery) warns that a snapshot copied from `member/snap/db` can
lack what the log holds, and a live snapshot needs a running member. Its source still discards the entries beyond the
member's own commit index for `--force-new-cluster`. Resuming from the disks would let an old one vote. The writer
stays, and protozero now encodes its records.
