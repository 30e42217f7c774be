# Joins retried an isolated mixer for the whole partition (overload4-1)

A model-run tester cut a full site off from the others. Four joins near it were still `overloaded` after 30 s, although other sites were empty.

A refusal without a referral meant that the whole cluster was full, so the client retried only that mixer. An isolated mixer knows nothing of the sites
beyond its partition. Its refusal now counts as a referral: the ordinary join continues, and later retries go to the nearest mixer outside the partition.
The game still learns of the refusal at once. The first version delayed that, which failed `CapacityHoldsWhileMostSitesAreDown`.

**Cost.** A client that a full last site refuses keeps probing for several more refusals before it backs off. **Tests.** `IsolatedJoinTest`.
