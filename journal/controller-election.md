# Controller election

**Problem.** A new leader should commit within about 2 s of the loss of a site, which may hold etcd's
leader too.

**Mechanism.** An etcd lease was rejected without being built: etcd restarts its lease timers when its
own leader changes, so the two timeouts would add up. Leadership is instead a field of the map,
claimed by the same compare-and-swap as any change. The 1 s timeout runs during etcd's election.

**Measurement.** Real processes, 12 sites of the built-in latency model, 60 players, the fault
`2000,kill,city:leader,`, seeds 1 to 4 run concurrently on a loaded machine. Seconds after the kill:

| etcd client | First acknowledged write | First mixer sees the new leader |
|---|---|---|
| Next endpoint after 1 timeout on an unused connection, or after 4 on a working one | 4.7, 5.8, 3.1, 4.9 | Not recorded |
| Stays 4 s with a member that accepts connections; returns to the local one after 1 s | 4.4, 3.4, 3.3, 3.6 | 3.7, 2.6, 2.4, 2.8 |

The second row also had 5 s instead of 3 s to settle, and the load test marked its seed 2 invalid.

**Wrong guess.** In virtual time an election ends within one request timeout of the store's recovery,
and I took that for the real figure. The in-memory store has no endpoints. A follower had never used
its append connection, so its first timeout sent it to remote members, where TLS handshakes timed out
in turn.

**The goal is not met.** How the remaining time divides between etcd's election and the retries is
not measured. A request that hangs during the election costs up to its timeout, at least 500 ms.
Overlapping the retries would remove that. Voice, joins and failover do not wait for a leader.

**K67 stays open.** Overlapping retries would save at most one request timeout of the 3.3 s (reasoned, not built). The test is
`ElectionKnownIssueTest.ARequestThatHangsInEtcdsElectionDoesNotDelayTheNewLeader`.
