# The audience and the delivery of outage notices

Bugs check-notices-2, -4 and -5, check-sdk-4 and -5, record3-2, -3, -5, -7 and -8, and the rests of K18 and K78. Model-run testers found the
first ten on real processes, in the mechanism of [outage-notices.md](outage-notices.md). Tests are in `OutageNoticeTest` unless a suite is named.

| Bug | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| check-notices-4, fixed | Listeners who block or mute the speaker, or are 500 m above it, got its outage. After a partition, so did one whom it blocks | Outages were flat cells without a speaker, and answers merged all players of a cell | Both sides are paths of 3D boxes, with the speaker's ID and the blocks and mutes of that time | `OutageReachesOnly…`, `PartitionReachesOnly…`, `PlayerWhomAModeratorHasMuted…` |
| check-notices-5, fixed | 10 s of false notices for listeners who had left an isolated mixer | That mixer matched its standby locations, and each player's own | Another holder's time counts only if that holder has failed since | `ListenerWhoHasLeftAnIsolatedMixer…` |
| check-notices-2, fixed | 6 of 15 s were reported if the speaker left 2 s after its return, or was replaced by a new client | One report of 16 m each 250 ms, from a log that died with the client | The log merges itself to 128 segments, which leave at once and before the closing packets. An `OutageStore` passes the rest to the player's next client in the process | `CoversAFastSpeakerWhoLeaves…`, `NextClientOfAPlayer…` |
| check-sdk-4 and record3-2, fixed | The notice for speech that an update discards went to the world's origin. Before that, it ignored blocks | The report had no position | A `DiscardReport` applies at the verified pose | `SpeechThatAnUpdateDiscards…` |
| check-sdk-5, fixed | Replacing a block at the limit lost a microphone block without a notice | The early unblock discards audio, and reported nothing | It sends a `DiscardReport` first | `CaptureTimeTest.SpeechThatAReplacedBlockDiscardsIsReported` |
| record3-3, fixed | A listener who was offline for 1.5 s never got the notice for a 15 s outage | The revocation was queued on a dead link, and forgotten | It is forwarded again if that attachment ends within 6 s. An undelivered one waits for an hour | `RevocationIsRepeated…`, `ReachesAListenerAfterItsOwnLongOutage` |
| record3-5, fixed | A listener who teleported during a speaker's outage got no notice if its mixer then stopped | Only the holder's history was matched | A standby's history replaces that of a holder that has stopped | `CoversTheTimeBeforeTheListenersTeleportAndItsHoldersExit` |
| record3-7, fixed | A word after a teleport in an outage of under 1 s had no notice. Nor had one before it, or the first of two | The client logged only from 1 s on. The holder knows one signed state, and learns only of the last spurt | The client reports the frames between two echoes over 120 ms apart, if an update or a further spurt lies between | `CoversSpeech…InAShortOutage`, `CoversTwoSpurts…` |
| record3-8, fixed | Such an outage had no notice if the holder paused during it | The holder read the newer poses before its timer looked for a gap | It also looks before each packet | `CoversAShortOutageThatEndsWhileTheHolderIsPaused` |
| K78, fixed | No notice if the isolated mixer crashed before the partition healed | Only that mixer knew where its players were | Their clients log their paths too, and the next holder publishes those if the isolated one cannot. A listener gets that whole time revoked | `MixerCrashesBeyondAPartition`, `ListenersIsolatedMixerCrashes` |

A crash on the majority's side loses its players' paths too. Its peers tell the formerly isolated mixer until when it ran, and that mixer
revokes this time for all of its listeners (`SpeakersMixerCrashesWhileTheListenersIsIsolated`, which passed before only
because standby locations always matched).

## Two regressions of this design

A model-run tester found both on real processes. All four tests failed before the fixes.

| Bug | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| check-logins2-3, fixed | 2.1 s of notices for 15 s of speech after a moderator's unmute in an outage | The holder trusted the mute that the client had last heard of | That flag exempts only the time since the holder learned of a mute that still lasts | `CoversTheTimeAfterAModeratorsUnmute`, `CoversTheTimeBetweenTwoMutesOfAModerator` |
| check-logins2-4, fixed | About 10 of 20 s were reported if the listener's holder crashed as the speaker returned | The standby matched the outage once, before it had noticed the crash | A mixer keeps outages for 9 s. When it loses a peer, it matches them again for that peer's listeners | `ListenersHolderCrashesAsTheSpeakerReturns`, `ListenersHolderRestartsAsTheSpeakerReturns` |

Both prefer a needless notice to a missing one. After an unmute, the muted part of the outage is revoked too, because a mixer may learn
of an unmute late. A standby may repeat a revocation that the holder had delivered. A holder whose map still lacks the unmute when the
report arrives dropped the report, until [a later fix](outage-history.md).

The first version scanned all sanctions, up to a million, at each change. It now scans only the shards that changed. Neither was timed.

## Options that were not built

| Option | Why not |
|---|---|
| An isolated mixer certifies nothing | It cannot tell a partition from the crash of all other sites, in which its mixes are complete |
| Every client reports its path after each failover | 20,000 paths would go to 120 mixers at the loss of a site |
| Every mixer revokes the whole absence of a peer that has crashed | One stranded player would cause notices for all 200,000 |
| The client reports every pause of the echoes | Under overload, all speakers would send reports to all mixers |
| A mixer reports a vanished player at its next login | It lacks the path, and each crashed game would cause notices |

## No fix is possible: K18 and the last part of K64

A client that speaks and never returns (`SpeakerNeverReturns`) and one whose closing packets are lost
(`LossOfAllClosingPacketsCausesANotice`) deliver the same packets: none. The first needs notices without an end, and the second none, so no
system passes both tests. Notices for the first would also have to reach everybody, because the player may move or teleport.
Both get about 3 s of notices near the last position. Both stay open, as `OutageNoticeKnownIssueTest`.

## Contradiction C5

The header promised each notice within 3 s, while revocations came later and a partition's notices stopped. Two statements hold now, and the
header and the guarantees make both. Time that no certificate covers is reported within 3 s. Certified time that turns out to be incomplete is
reported when the connection returns, up to an hour later.

## Costs and limits

- A core reports a location to the control for each 2 m that a player moves. Not measured under load.
- Notices reach 4 m beyond the range for players at rest. A path has at most 64 boxes on a mixer, so old parts of a long one are coarser.
- A mixer keeps 64 MiB of the paths of players who have left. At 2,000 listeners with frequent handovers, that is about 7 minutes (computed).
- Matching 2,000 speakers with 2,000 listeners in one plaza took 2 ms with one box each, and 101 ms with 64 (measured once).
- The first 5 s of a mixer's failure cause notices in all cells that it had subscribed to, also for listeners whom its players block. Its peers know only
  those cells, and a crashed mixer answers no query. Open: `OutageNoticeKnownIssueTest.CrashOfABlockingPlayersMixerCausesNoNotice`.
- If a listener's holder and standby both stop during an outage, its earlier position is taken to be the first that its new holder knows.
- If two mixers lose each other although neither is isolated, and one of them crashes, its players' speech has notices only for the first 5 s.
