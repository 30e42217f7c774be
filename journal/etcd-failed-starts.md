# One member's failed start hurt all (durability-9, durability-13, durability-14)

**Found by** a model-run tester, on real processes.

| Bug | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| durability-9 | With the first member's disk full, 52 foundings and no write in 60 s | The founder exited when its own installation failed, before the others had fetched the image, and was selected again | After any error it offers the image until the others have it | `EtcdFaultTest.OthersStartFromTheImageOfAFounderWithAFullDisk` |
| durability-13 | A crash of the founder in the first start left all waiting for an operator | Its unused, empty image counted as data | A first start means that no leader has written to any disk | `EtcdRecoveryTest.UnusedEmptyImageDoesNotEndTheFirstStart` |
| durability-14 | A member with a full disk replaced its learner once a second, and etcd stores every removed ID | No backoff, and no check of the disk | It checks for space before it touches the membership. Other failures back off from 1 s to 10 min | `EtcdFaultTest.LearnerWithAFullDiskBacksOff` |

I did not pass over a founder with a full disk: its log may be the only one with an acknowledged entry. A learner cannot
retry under its old ID either, because the leader remembers how far that ID's log reached.

A failed deletion of an old directory used to end the supervisor, which gave the same loop. It is now a warning. A learner also
had 2 minutes in all to catch up, so a large database on a slow link could never arrive. The timeout now restarts whenever
its files change. That lead was read from the code, and not reproduced.

**Cost.** A member needs 72 MiB of free space to begin a rejoin. After a repair it may wait for up to 10 minutes, unless it is
restarted.
