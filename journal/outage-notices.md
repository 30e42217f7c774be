# Notices for outages and partitions

Bugs record-1, record-2, audibility-7, K14, K17, K18 and K78. Model-run testers found the first three on real processes, and reproduced
K17 and K78. The others came from sweeps of random faults.

## How they showed

| Bug | Effect |
|---|---|
| record-1 | A speaker's outage of 8 s got 3.4 s of notices in a distant site |
| record-2 | It got 2.7 s if the speaker or the listener teleported before it ended |
| audibility-7 | A blocked listener 100 m away learned for how long the player had spoken |
| K18 | Only the last 10 s of an outage were reported |
| K17, K78 | Speech beyond a partition had no notice once the peer's session had ended, or if its player arrived there after the cut |
| K14 | A restarted mixer certified time although it had no session with a peer |

## Cause

A notice had another audience than the lost speech. The report of an outage went to the present neighbours of the speaker's present
position, as far as its new mixer knew them, and ignored blocks. A mixer without a link to a peer certified time as if that peer had no players.

## Fix

- Each mixer keeps a `LocationHistory` of its listeners, also of those who have left.
- The client's `OutageLog` records its path, whether it speaks or not. The reports go to every mixer, with the block list.
- A mixer that has counted a peer as failed asks it afterwards where its players were. A crashed peer has none, which tells a crash from a partition.
- `OutageDispatcher` matches both kinds against the history, and forwards a revocation if its listener has moved.

| Option | Why not |
|---|---|
| A wider radius | It reveals more, and no radius follows a teleport |
| The old holder keeps marking a vanished uplink | The player may move or teleport, and each crashed game would cause notices without an end |
| Marking a lost peer's cells until its players reappear | It needs a list of every peer's players. One player who quits during a failover would keep the notices going, and the cells go stale |
| The listener's client compares the positions | It would learn the speaker's position |

These options were considered, and not built.

## What went wrong

The first version covered the 3 s before a peer's failure and, if no watermark came, the 3 s after its recovery. Listeners who arrived on a
restarted mixer then got notices for that time, and three simulator tests exceeded the 2% share (8 to 21%). For a peer in no common tile,
both margins are now the 1 s that a subscription takes. Whether the two share a tile must be decided while the peer is still reachable:
a failover opens the tile after the cut, and two attempts that looked only at the failure changed nothing.

A restarted mixer also asked about the 3 s before its own start, which put 3 of 100 seeds of `--random-faults` over the share.
An absence now starts no earlier than the mixer.

## Costs and limits

- The notices for the time after the first seconds come when the connection returns, and not within 3 s.
- A silent player's outage now causes notices nearby too, and they reach up to a cell and the subscription's margin beyond the range.
- Each outage is one reliable message to every mixer, batched over 100 ms. A history has at most 64 locations for each attachment.
- A client that never returns cannot be told from one that has crashed, and may be anywhere. Its speech after the first 3 s has no notice:
  `OutageNoticeKnownIssueTest.SpeakerNeverReturns`. So has the speech on a mixer that crashes beyond a partition: `MixerCrashesBeyondAPartition`.

## Tests

`OutageNoticeTest` in `tests/system/outage_notice_test.cc`. Thirteen of its tests failed before the fix. The other one,
`RestartOfAMixerRevokesNoTimeAfterTheFailover`, guards against false notices. K14's simulated seed (plaza, 120002281) had
1,822 unexplained omissions before the fix, and none after it.

## Found in the fix by a model-run tester

- **check-notices-1, fixed.** The answer to a query held every published outage with its block list, exceeded 64 MiB and aborted the
  mixer. `SplitOutages` divides answers and broadcasts. Test: `OutageBatchesTest`, which covers only the division.
- check-notices-2, -4 and -5 are fixed in [outage-audience.md](outage-audience.md), which replaces the cells and their limits.
