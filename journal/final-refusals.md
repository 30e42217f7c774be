# One mixer's view ended a login (audibility-4, audibility-9, audibility-18, operator-4, ownership-3)

- **Found by** model-run testers, on real processes.
- **Symptoms.** A mixer that started with its wall clock 10 minutes ahead ended nearly every join with `TOKEN_EXPIRED`, even
  after the clock was corrected. An isolated mixer ended 28 of 30 logins of an unbanned player with `BANNED`. After an update
  with a wrong MAC, the client could never attach again, and got no reason.
- **Causes.** Servers read the origin of the wall clock once. The client took any one mixer's refusal as final. Mixers dropped
  an unverifiable signed state without an answer.
- **Fix.** `ClockOrigin` reads the origin at each use, in mixers, controllers and peer links; leases stay on the monotonic clock.
  Probes and attach requests get the same verdict on the ticket, with the map's epoch. `RefusalArbiter` gives the other mixers
  1 s and a round trip to contradict it: any valid answer contradicts an expiry, and only a higher epoch a ban or kick. A mixer
  that cannot verify a signed state refuses or dismisses with the new reason `invalid_update`, which another mixer's
  acceptance contradicts. That covers an update under a key that only some mixers have.
- **Rejected.** Reverting to the last verified state: the player would go on speaking in the instance, or without the mute,
  that the update was to end. Retrying a ban at any mixer: one with an older map admits it.
- **Wrong guess.** The first version always waited, which failed `ExpiredTokenIsRefusedWithItsReason`. The wait now ends once
  every address of the token has refused.
- **Cost.** With a host name or an unreachable mixer in the token, a refused join gets its reason about 1 s later. A damaged
  update ends the login, where voice used to continue until the next failover.
- **Tests.** `RefusalTest.*` in tests/system/refusal_test.cc.

## check-logins-6, fixed

A model-run tester found that a mixer with a wrong clock still ended 10 of 10 joins if all others needed TLS. Its refusal counted
as proof that UDP works. A final refusal now confirms no transport. That alone leaves under 500 ms for two handshakes and a probe,
so a join that no mixer has found valid waits 1.3 s and two round trips longer. The tester's script then joined 5 of 5.

**Cost.** With a host name or an unreachable mixer in the token, a refused join gets its reason that much later, and opens TLS connections.

**Tests.** `SiteProberTest.FinalRefusalConfirmsNoDelivery` and `MixersWithAWrongClockDoNotEndAJoinBeforeTheTlsHandshakesOfTheOthers`.
Neither was run without the fix.
