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
