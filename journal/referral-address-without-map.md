# A mixer without a map referred clients to the wrong address (connectors-4)

**Found by** a model-run tester: without a quorum, a client that reached only the mixers' second addresses was referred to a first one.

**Cause.** The index of the client's address comes from the mixer's own `Member`, which it learns from the map. `JoinRedirector`
used an empty one.

**Fix.** A serving mixer's `kMember` message now carries the recipient's `Member` too. That changes the peer protocol.

**Test.** `ClusterTest.MixerWithoutMapRefersToAddressWithSameIndex`.
