# Joins that were answered late bypassed the capacity (overload-3)

A model-run tester paused three mixers for 1 s while 240 players joined. Up to 239 were admitted, for a limit of 60.

**Cause.** A late client grants its lease at once, and named that mixer as its holder to its other candidates. They took this as proof of
admission. When the holder refused the join, the client turned to one of them, which admitted it as a failover.

**Fix.** Until its first emission, a client names its holder only to that holder. **Cost.** The standby's dormant subscription starts
only after that emission.

**Test.** `CapacityLimitTest.JoinsThatAreAnsweredLateRespectTheCapacity` (96 admitted for a limit of 24 without the fix).
