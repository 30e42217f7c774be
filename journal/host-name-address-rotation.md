# Most addresses of a token's host names were never tried (connectors-6)

**Found by** a model-run tester: with 12 names for the same three addresses, of which only the third had a mixer, no join happened.

**Cause.** `HostResolver` kept the first `32 / name count` addresses of each name, and the same ones at every retry.

**Fix.** The limit of 32 for each family applies to the union of all names. Beyond it, an unreachable client gets another subset
in each probe interval. Removing the limit was rejected, because each address costs probes and a TLS connection.

**Cost.** With more than 32 addresses, each further 32 can delay a join by 2.8 s.

**Tests.** `HostResolverTest.AddressThatNamesShareCountsOnce` and `AddressesBeyondTheLimitAreTriedInRotation`.
