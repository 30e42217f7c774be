# Outage notices that depended on the state at the recovery (record4-2, -3, -4, -8)

A model-run tester found these four on real processes. The late unmute was found by reading. Tests are in `OutageNoticeTest`, and each
one in the table failed before its fix.

| Bug | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| record4-2 | A block 1 s before the end of a 14 s outage left 2.8 s of notices, and an unblock gave 15.6 s | The holder applied the blocks at the time of the report | The client logs its blocks with the path. A report has their difference from the present ones | `BlocksAtTheTimeOfTheSpeech…`, `CoversTheTimeBeforeMoreBlocks…` |
| record4-8 | A moderator's mute in an outage exempted nothing | Only a mute that the client knew of counted | The holder's map alone decides, and the client's flag is gone | `ModeratorsMuteInAnOutage…` |
| Late unmute | No notice if the holder's map lacked an unmute | The holder dropped the report, and discarded the later frames too | It keeps the report until its map has been current 3 s later. At an unmute, it publishes that, and the player's path since the map was last current | `CoversAnUnmuteThatTheHolderLearnsOfLate` |
| record4-3, and the listener's side of -4 | 20.6 of 35 s were reported after the listener's mixers restarted in a partition | A mixer asked only about the time since its own start | A peer's first answer says since when it has been isolated, and the mixer asks again for that time | `CoversAPartitionInWhichTheListenersSide…` (two) |
| The speaker's side of record4-4 | 15.6 of 22 s after all mixers of the majority crashed | No peer had seen them run, so the isolated mixer took the partition for their crash | A peer that stays absent for 3 s after its restart shows that a link was cut. The time before its start is revoked | `CoversAPartitionInWhichTheSpeakersSideCrashes` |

`UnmuteAfterAnOutageCausesNoNotice` and `ReturnOfAllOtherSitesRevokesNoTimeOfTheLastOne` guard the opposite cases. The first version also extended
a later absence, so 3 of 200 random schedules had notices from 3 s before a partition (`PartitionRevokesNoEarlierTime`, written after the repair).

**Costs.** Each prefers a needless notice to a missing one. An unmute within 3 s of a report revokes the muted outage. A last site revokes its whole time alone if a crashed peer takes over 3 s
from its start to connect.

## More than eight changes of blocks (check-position5-3: fixed)

A model-run tester found on real processes that after nine new blocks, a listener who had always been blocked got 13 s of notices.
A report held eight differences, and with more the holder ignored all of the client's blocks. The differences now precede the report in
messages of their own. The attachment keeps them, so successive reports send only what has changed.
`BlockedListenerGetsNoNoticeAfterMoreBlocksThanAReportHolds` and `BlocksOfTheSpeechOutlastTheReplacementOfAFullList` failed before.
The cost is up to 64 kB for an attachment (computed).

## The majority crashes as a partition ends (fixed if one of its clients returns)

The isolated mixer saw the same as after an early crash of all other sites, in which its mixes were complete. The first design had the majority's
clients log their paths whenever a site was down. No path is needed: one proof that a peer still ran revokes the isolated time, as another mixer's answer already did.
A client now tells a new holder when the previous one last emitted. A holder that did not see that itself tells all mixers.
`SpeakersSideCrashesAsThePartitionEnds` and `SpeakersSideStaysDownAfterThePartition` failed before.

The cost is about 10 bytes for each failover. After a crash of most sites, a modified client can cause needless notices for the time in which the rest was isolated.
Open: if no client of the crashed side returns, no running process has seen it: `SpeakersSideCrashesAfterAllOfItsPlayersHaveLeft`.
A heartbeat on each mixer's disk would show it after a restart with that disk, and was not tried.

## Open

`ListenerMovesAwayAndItsHolderAndStandbyStop`. Only the listener's client still knows its path. Widening the first known position by the speed limit
misses teleports, and tells listeners of players hundreds of metres away. A path from the client would cost up to 7 kB at each change of
holder (computed), and would let a modified client learn of outages where it has never been.

A prototype let a listener's unknown earlier location match every outage. It passed that test, but gave 11 s of notices to a listener who had always been 2 km away
(simulated). That needs only the restart, and so is the more common case. It was not kept: `RestartOfItsMixersGivesADistantListenerNoOutageNotice`.
