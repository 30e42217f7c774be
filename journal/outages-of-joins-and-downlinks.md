# Outages of a joining client and of a downlink had no notice (record6-1, record6-3)

A model-run tester found both on real processes. The tests are in `OutageNoticeTest` or its known-issue suite. That in the table failed before its fix.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A speaker received nothing for 10 s, and its listener got no notice meanwhile | The client closed its silent link, and the holder took that for a leave | A listener's link that times out sends no closing packets | `CoversTheStartOfASpeakersDownlinkOutageAtOnce` |

**Cost.** Such an attachment keeps its reservation for 3 s more, as in a total outage.

**Open.** Speech in the first round trips of an ordinary join is absent without a notice: `CoversSpeechDuringAnOrdinaryJoin`.
An outage's notice must not depend on speech, so every join would have to cause one (`SlowJoinCausesNoNotice`).

## Open: the outage of a join (record6-1, check-client7-3)

A game reconnected 2 s into an outage of 15 s, and the listener got 3.4 s of notices, because a client logs its path only after its first mix.
Tests: `CoversTheClientsThatAGameStartsDuringAnOutage`, `CoversAJoinThatReachesNoMixer`, `CoversAnOutageThatStartsDuringAJoin`.

**The failed attempt** (cf1fbd0) logged the join too, and reported it if no mixer answered for 2 s, or an earlier client had left an outage.
Another model-run tester measured four faults on real processes:

| check-client7 | How it showed | Cause |
|---|---|---|
| 1 | 11.7 s of notices in the old instance, for a blocked listener, and for a muted speaker | A joining client knows only its token's state, which an update had superseded |
| 2 | 1.15 s of notices for a listener whom the game blocked directly after the connect | The first entry precedes the game's calls, and starts 1 s before its poll |
| 3 | An outage that started 50 ms into a join still had no notice | One reply counted as an answered join |
| 4 | An ordinary join caused 1.9 s of notices after an old outage elsewhere | The age of the stored entries was ignored |

It was undone, because a notice that discloses a player is worse than a missing one. That removes 1, 2 and 4.
`ReconnectDuringAnOutageCausesNoNoticeInTheTokensOldInstance` and `JoinDuringAnOutageCausesNoNoticeForABlockedListener` failed before.
A correct fix needs the state that was valid at each reported time, which only the mixers know, and was not tried.
