# Limits that did not compose: durability-4, durability-5, durability-11 and K34

**Found by** a model-run tester, on real processes. K34 was a known limit.

## A map above 64 MiB aborted every controller (durability-4)

Two million receipts and a million sanctions are within every documented limit, but a snapshot went out as one peer message, which asserts 64 MiB.
`SendMapMessage` now sends any map message in parts of 512 KiB, and each part defers the follower's fetch timeout. A byte budget for the map was rejected: it would refuse bans
because of receipts, and stored maps would still have had to open. The commit rate bounds the receipts, at about 3 million (calculated).

Two ways around the sanction limit are closed as well: a kick followed by a ban, and a batch that was checked against the counts from before it.

Tests: `LargeMapTest.*`, `CommandPlannerTest.AKickedPlayerCountsTowardsTheLimitOnceBanned`.

## With one member down, a large write never committed (durability-5)

`EtcdClient` spent a real call on its dead preferred endpoint at least every 16 s, and the upload then restarted at chunk 0. The probe is now a request of its own.
An upload skips the chunks that exist, a download keeps those it has, and a failed compaction is repeated with the same snapshot. Heartbeats had also cleared the
append's error, so `/readyz` stayed 200; appends that fail for 3 s now count as a store that refuses writes.

Tests: `EtcdRecordsTest.ProbingADeadPreferredEndpointFailsNoCall`, `ARepeatedAppendWritesOnlyTheMissingChunks`, `AFailedReadResumesAtTheChunkThatItLacks`, `MapLogTest.HeartbeatsDoNotHideFailingAppends`.

## `defrag` did not end `database space exceeded` (durability-11)

Superseded snapshots and failed uploads were live keys until a compaction, which first had to write a whole snapshot. Now an appended snapshot deletes its predecessors in the
same transaction, and a compaction first deletes unused chunks, also under the alarm. A commit is conditional on the revision of its first chunk, so that such a deletion cannot leave a record without its chunks.
One condition for each chunk would exceed etcd's 128 operations.

Tests: `EtcdRecordsTest.AnAppendedSnapshotDeletesWhatItSupersedes`, `ACompactionFreesUnusedChunksEvenIfItCannotWrite`.

## Followers applied a restore on their event loop (K34)

`MapLog::DecodeRecords` now decodes a snapshot and builds its map in a task. Test: `MapLogTest.BuildsAnotherControllersSnapshotInATask`.
