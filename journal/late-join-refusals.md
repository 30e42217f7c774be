# A late refusal hid the gap before it (fixed)

**Found by** a model-run reviewer, by reading the checker.

**Cause.** Any refusal before a join's first mix moved the session's start to that mix. So a player could wait for any time with neither voice nor
`overloaded`, and cause no violation. That was so in 0.2.0, and has applied to dismissals too since [bots record those](join-surges.md).

**Fix.** A refusal counts only within 2 s of the join. No simulated test depended on a later one.

**Test.** `AdmissionCheckTest.LateRefusalDoesNotExcuseTheGapBeforeIt`, which failed before.
