# Kicks that missed or hit the wrong login (audibility-13, audibility-14, K35)

A model-run tester found the first two on real processes, and saw K35 once under load. The tests are in `kick_test.cc`.

## audibility-13: a kicked token evicted the player's new login

**Cause.** A Hello was passed to `LoginRegistry` before the sanctions were checked. With that order corrected, a mixer that had
missed the kick still announced the kicked login, and all others obeyed.

**Fix.** Announcements carry the token's issue time. A login that the receiver's map revokes evicts none.

**Limit.** A mixer that has missed the kick still evicts the new login's attachments on that mixer itself.

**Tests.** `KickedTokenDoesNotEvictTheNextLoginOfItsGeneration`, `MixerThatMissedAKickDoesNotEvictTheNextLogin`.

## audibility-14: after a rolling restart, a kick did not refuse a used token

**Cause.** Only the memory of the mixers that had seen the token recorded its use.

**Fix.** A token whose issue time is in the future goes to every mixer, and again to each that restarts. The kick's own time covers
every other token, so with correct clocks almost nothing is sent.

A stop of all mixers lost the record at first. It is now [on disk](durable-updates.md).

**Test.** `RefusesATokenThatWasUsedBeforeARollingRestart`.

## K35: a mixer that learned of a kick late ended the next login

**Cause.** A mixer counted a token as used before the kick if its own epoch had been older, and the token had arrived at most 10 s
after the kick. A mixer that is cut off always has an older epoch.

**Fix.** The 10 s apply only if the mixer has been in contact with the leader for the last 3 s. Each kick is judged once; before,
a change of any other kick in its shard judged it again.

**Not fixable.** Whether an unused token was minted before or after a kick is known only to the backend's clock, so it takes
`issued_before_ms`.

**Test.** `MixerThatLearnsOfAKickLateSparesTheNextLogin`.

Also, `MixerControl::ApplyMap` now applies a kick that another mixer's report has extended to the existing attachments.

## record4-5: a kick that reached one mixer 100 ms late ended the next login (fixed)

**Found by** a model-run tester, on real processes.

**Cause.** The rest of K35. A mixer in contact with the leader still allowed 10 s for skewed clocks, and the next login can overtake the kick.

**Fix.** Mixers ask for the leader's wall time twice a second, and compare a token's arrival with the kick on that clock. The estimate is late by the
request's delay, so it never dates a later login before the kick. The 10 s and the tracking of contact are gone. Dropping only the 10 s was rejected
on paper: a mixer whose clock is ahead would then miss a used token.

**Cost.** Two small messages a second in each direction, for each mixer. A postdated token escapes a kick without `issued_before_ms` if every
mixer first saw it within its delay to the leader before the kick.

**Test.** `MixerOnASlowLinkEndsOnlyTheLoginFromBeforeTheKick` failed before, with mixers' clocks that are right, 4 s ahead and 4 s behind.

## A kicked client reports `EVICTED` (no bug)

A model-run tester saw this twice on long routes, with a script that could log in again as soon as the kick was confirmed. A kick is confirmed once
one mixer has it, so the next login can reach the old login's holder first. That holder then does evict the old login, and both reasons are final.
`KickRefusesTheTokenOfALoginThatTheNextOneEvictsFirst` shows it in virtual time, with 100 ms of extra delay: `KICKED` without a next login,
`EVICTED` with one, and the old token is refused as `KICKED` afterwards in both cases. Reporting `KICKED` would need every eviction to wait for the newest map.
