# A second login left two emitters (client2-8)

- **Found by** a model-run tester. A site was cut off from its peers, and a second device logged in over TLS, or lost its first
  1.5 s of UDP to that site. Both logins stayed connected.
- **Cause.** The client sent one probe to each mixer that no announcement reaches, and never checked for an answer.
- **Fix.** `EvictionProbes` repeats each probe until that mixer answers, at intervals that grow from 200 ms to 11.2 s.
  Both logins can have an emitter until a probe arrives, as across a total partition (K13).
- **Cost.** A client that joins while mixers are down probes each of them every 11.2 s, until it returns.
- **Test.** `ConversationTest.NewClientRepeatsLostEvictionProbes`.
