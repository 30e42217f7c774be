# Outages of a joining client and of a downlink had no notice (record6-1, record6-3)

A model-run tester found both on real processes. The tests are in `OutageNoticeTest`, and those in the table failed before their fix.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A game reconnected 2 s into an outage of 15 s, and the listener got 3.4 s of notices | A client logged its path only after its first mix | It logs its join too. It reports that if no mixer answered for 2 s, or an earlier client has left an outage | `CoversTheClientsThatAGameStartsDuringAnOutage`, `CoversAJoinThatReachesNoMixer` |
| A speaker received nothing for 10 s, and its listener got no notice meanwhile | The client closed its silent link, and the holder took that for a leave | A listener's link that times out sends no closing packets | `CoversTheStartOfASpeakersDownlinkOutageAtOnce` |

**Cost.** Such an attachment keeps its reservation for 3 s more, as in a total outage.

**Open.** Speech in the first round trips of an ordinary join is absent without a notice: `CoversSpeechDuringAnOrdinaryJoin`.
An outage's notice must not depend on speech, so every join would have to cause one (`SlowJoinCausesNoNotice`).
