# Updates that a restart or a handshake lost (check-logins-5, core3-1, record3-4, K35)

Model-run testers found the first three rows on real processes. All are fixed. The `StateReplayTest`s failed before the fix, and
the `KickTest` was an expected failure.

| ID | Symptom | Cause | Test |
|---|---|---|---|
| check-logins-5 | Restarting one site at a time undid a mute | A mixer asked only its first two peers, which had restarted too | `UpdateOutlastsARestartOfOneSiteAtATime` |
| core3-1, record3-4 | An update that was applied during an outage or a join was undone by a reconnect | A state from a Hello was reported only with a pose, and never sent to the others | `UpdateFromBeforeTheHandshakeOutlastsAReconnectWithoutAPose` |
| audibility-1, rest | A stop of all mixers undid every update | Records were only in memory | `UpdateOutlastsAStopOfAllMixers` |
| Found by reading | After a renewal of the ticket, a rolling restart undid an update | The other mixers' copies kept the first expiry | `UpdateOutlastsARestartOfItsMixersAfterTheTicketWasRenewed` |
| K35, used tokens | After a stop of all mixers, a kick missed a used token of a backend whose clock is ahead | Only in memory | `RefusesATokenThatWasUsedBeforeAStopOfAllMixers` |

## Fix

- `StateTable` decides what is new, instead of the code path on which a state arrived. Each change of an update's version, expiry
  or progress goes to the disk and to every mixer.
- At each new peer session, a mixer sends digests of its 1,024 shards, and gets the shards that differ. It asks every peer, one at
  a time, so only the first transfer is large. That also repairs what a partition has dropped.
- `RecordLog` appends checksummed lines to `updates.v1` and `used-tokens.v1` in `data_directory`, on its own thread.

## Options that were rejected on paper

| Option | Reason |
|---|---|
| Ask until one peer says that it is complete | A peer that was partitioned believes so too |
| One digest, computed for each request | A scan of all players for each of 120 peers would stall the control after a partition |
| Updates in etcd | Every teleport would be a map change, and need a quorum |

## Costs and limits

- Every mixer writes every update: about 150 bytes, twice or three times, with at most ten synchronous writes a second for each file
  (calculated). Each renewal of such a ticket adds one broadcast in 10 minutes.
- Voice does not wait for the disk. An update was lost if its two or three mixers crashed within about 100 ms and its client ended too, because they
  sent it to the others only after 1 s. They now send it at once, and the receivers delay the correction of attachments instead
  (`UpdateOutlastsACrashOfItsMixersBeforeTheyStoreIt`, which failed before). At most one batch with updates leaves in 20 ms.
- Open: it is still lost if every mixer that has it crashes in that time (`UpdateOutlastsACrashOfAllMixersBeforeTheyStoreIt`). Waiting for the disk would
  not help: the game has no acknowledgement to wait for, and the same crash would lose the update before it is applied.
- A restart still forgets verified positions, so a reconnect afterwards earns the distance since the signed state.
