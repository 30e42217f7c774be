# How mixers get the map

**Problem.** A mixer must never act on an epoch below one that it has seen, even after a wipe. A full
disk must not stop voice, and a sanction must reach every mixer within 1 s.

**Persisting the epoch.** Waiting for the disk before citing an epoch was rejected without being
built: a full disk would freeze the mixer, and it does nothing for a wipe. Only committed epochs are
ever sent, so a linearizable read after each start covers both. The stored epoch remains to detect an
etcd that was rolled back. The price: a mixer that restarts without a quorum cannot serve.

**Whom to ask.** The first plan was the leader only. But a leader can die after reaching some mixers,
with the quorum lost. The others then see the epoch cited, and can make no map decision until the
quorum returns. So controllers and mixers share `MapReplica`, and any of them answers a fetch.

**Fan-out, a wrong guess.** I expected about 40,000 locales and 30 kB per delta at 200,000 players,
and built chunked records and a forwarding tree for that. The solver makes 350 to 600 locales and
commits about 5 kB/s (measured, `controller_benchmark`). With the tree the leader sends 0.7 Mbit/s
to other sites, heartbeats included. Direct copies to 110 remote mixers would take 4.4 Mbit/s
(calculated). At this size the tree is not needed. It stays because direct copies grow with players
times mixers. Chunks matter only for tens of thousands of sanctions or overrides.

**A bug that only random faults found.** All 41 scripted tests passed, and 9 of 20 random schedules
failed: a restarted mixer never caught up. It had buffered a pushed delta of epoch N, and then
dropped the snapshot of epoch N as a duplicate. Any later epoch would have hidden the bug, so it
needed an idle map. After the fix, 600 of 600 schedules passed. The first 20 are in the test suite.

## Serving without a quorum

**Problem.** The price above caused [an outage of 10 s](fault-schedules.md#outage-after-four-wiped-sites): each mixer had restarted
since etcd lost its quorum. This schedule reproduces it on real processes, with `--scenario world --players 60 --seconds 32 --seed 1
--mixers-per-site 2 --sites London,Frankfurt,Washington,Tokyo,Sydney`:

| Site | Wiped and restarted, s | Killed and restarted, s |
|---|---|---|
| London | 1, 1.4 | 15, 15.4 |
| Frankfurt | 3, 3.4 | 17, 17.4 |
| Sydney | 12, 22 | |
| Washington | | 12.5, 13 |
| Tokyo | 13.2, 13.6 | |

Measured once each: `failover_gap_max_ms` was 10,019, with 60 gaps and 103 `pair_gap`, and is now 594, with no violation.
A first schedule, in which every site returned within 0.6 s, did not reproduce it.

| Option | Verdict |
|---|---|
| Treat the stored map as current | A crash between seeing an epoch and storing it, or a restored disk, would be an epoch regression |
| Serve from the stored map at once, without placement | A partitioned mixer with an old disk would admit banned players |
| Wait for an answer from every server | One dead host brings the outage back |
| Wait for every reachable server and most mixers, and still cite no epoch before a linearizable read | Built in 6ce3884, and removed |

The majority is no quorum in the strict sense, because a commit does not wait for mixers. If every server that holds a change
is wiped or unreachable, the others serve without it until etcd returns, as running mixers behind a partition do.

A stored map can name a controller's former address, so the configured one applies until a newer map arrives.
Each epoch rewrites the snapshot on the supervising thread, at most every 100 ms. That cost was not measured on a large map.

**Removed.** A review reproduced an epoch regression: a mixer applied a mute, was wiped, and then served without it from a peer's
old disk (`WipedMixersDoNotServeFromAPeersOldDisk`). Wiped mixers counted toward the majority. Excluding them does not suffice:
a full, unsynced or restored disk looks intact. Storing a change before using it would let a full disk delay a ban, and still misses a
restored disk. So a restarted mixer waits for a linearizable read again, and the outage above is the price of that promise.

That outage is K31 and K76, and stays open. A mixer cannot tell its own old disk from a current one, so without a quorum it must either stay silent or
risk an earlier epoch. Test, expected to fail: `QuorumLossKnownIssueTest.RestartedMixersServeWithoutAQuorum`.
