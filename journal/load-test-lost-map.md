# Long random-fault runs lost all voice for good

**Found by** the first 30-minute runs on real processes after the fixes of etcd's recovery (seeds 830001 and 830004). No player was connected after 580 and 140 s.

**Cause.** The schedules wipe most of etcd's disks, and the load test forces a recovery. Controllers now commit nothing after that until every member has
answered, or an operator restores the map. The load test's own writes add members that never run, and it had no operator. Each mixer that then restarted waited for a map.

**Fix.** The load test follows the documented steps once every controller reports `etcd-lost-data`, and writes nothing meanwhile.
Wiping only a minority was rejected, because it would change the workload. `lost_change` still covers every acknowledged change.

**Test.** `CommandTest.MapIsRestoredAfterAWipeOfMostControlDisks`. Before the fix, its command ended with "the final read of the map failed".

With the fix, seed 830001 kept its players for 30 minutes and lost none of 3,744 changes. Builds starved its five cores, so the run was invalid, with many violations.
Two were packets that left 5 ms after those of the next token. They were not traced; a [stall in the send call](pause-race.md) would look like that.
