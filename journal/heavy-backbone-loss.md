# Unexcused gaps at 85% of loss between two sites (a lead of overload4)

A model-run tester simulated a room of 8 on London and Washington with the fault `lose,city:busiest,85`. The checker reported `pair_gap` and `excess_loss`:
a listener lacked 11 or 12 frames of a speaker in its own site, 2 to 3 s after the fault began.

**Cause.** The client replaced a successor that it had already offered to the holder. The release then named an abandoned token, so the client ignored that mixer's
mixes, and failed over once their lease had expired. All three traced seeds showed this. It takes an evacuation's successor that outlasts a new redirect, and then becomes isolated.

**Fix.** The rule that keeps an offered successor now precedes the plan's redirect. Of 1,500 simulated seeds, 18 failed before and none after.

**Rejected on paper.** Adopting an abandoned token on its release would change the modelled lease protocol.

**Cost.** Such a listener moves to the isolated mixer, and needs a further handover.

**Tests.** `OfferedSuccessorIsKeptWhenItBecomesIsolated` and `HeavyLossCausesNoUnexcusedPairGap`.
