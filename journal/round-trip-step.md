# A step to 860 ms of round trip caused a gap of 2.7 s (a lead of overload4): fixed

A model-run tester slowed a connected player's access link to a round trip of 860 ms, and saw a gap of 2.65 s in 3 of 3 runs.

## Cause

A lease must outlast the round trip, and exceeds 800 ms only if every mixer is distant. Only probes measured that, and in a trace they
took 1.8 s to show the step at all sites. Until then each renewal expired on its way, and the client failed over in vain.

## Fix

The limit also follows the lowest of the attached links' latest round trips, if there are at least two links. They show the step after
one round trip. In virtual time, the gap between emissions fell from 2.7 to 1.2 s in 8 of 8 phases, without a failover. It was not rerun on real processes.

Exclusivity does not depend on why a lease is extended: rule 6 waits for each grant's own expiry, and rule 12 for the longest lease.

## Cost

If the holder and all other attachments slow while a further mixer stays near, a failover to it can wait up to 350 ms longer.
A client with one link still waits for its probes.

## Tests

`RoundTripStepTest.SlowerAccessLinkExtendsTheLease`. The opposite case is `RoundTripStepTest.SlowerHolderGetsNoExtendedLease`.
