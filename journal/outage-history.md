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

**Costs.** Each prefers a needless notice to a missing one. With over 8 changes of blocks since the speech, all of the client's own blocks
are ignored. An unmute within 3 s of a report revokes the muted outage. A last site revokes its whole time alone if a crashed peer takes over 3 s
from its start to connect.

## Open

Both have an `OutageNoticeKnownIssueTest`. Their fixes were designed, and not built.

- `SpeakersSideCrashesAsThePartitionEnds`. The isolated mixer sees the same as after a crash of all other sites, in which its mixes were
  complete. Only the majority's clients know better, and they would all have to log their paths whenever any site is down.
- `ListenerMovesAwayAndItsHolderAndStandbyStop`. Only the listener's client still knows its path. Widening the first known position by the speed limit
  misses teleports, and tells listeners of players hundreds of metres away. A path from the client would cost up to 7 kB at each change of
  holder (computed), and would let a modified client learn of outages where it has never been.

**Open (check-position5-3).** A model-run tester showed that cost on real processes: after nine new blocks, a listener who had always been blocked got 13 s of notices.
Keeping the present blocks instead would lose true notices. Sending the changes in several messages was not tried. Test: `BlockedListenerGetsNoNoticeAfterMoreBlocksThanAReportHolds`.
