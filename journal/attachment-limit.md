# Standbys kept failovers from attaching (overload-2)

A model-run tester killed 10 of 12 mixers of a full cluster. Up to 21 of 128 listeners were refused for good by idle survivors.

**Cause.** The limit of 8 attachments per unit of capacity applied to every Hello, and the first listeners to fail over took the rest as standbys.

**Fix.** A Hello says whether its client has lost its holder. At the limit, such a request displaces an ingress, or else a standby. The core
ignores the dismissal if that attachment has become a listener. A refused standby retries after 500 ms instead of 2 s, because its backoff
also delays a failover to that mixer.

**Cost.** Displaced clients lack a standby, and a dismissed attachment exceeds the limit until it closes. A mixer with 8 times its capacity
in listeners still refuses failovers.

**Test.** `DisplacementTest.FailoversDisplaceStandbys`. Its first version passed without the fix, because all players failed over at once.
