# Answers from unconfirmed state: durability-6, durability-7, connectors-2, connectors-8, audibility-20, K2 and K3

**Found by** model-run testers, on real processes. K2 came from a 30-minute fault run.

## A deposed leader's 404 (durability-7, connectors-2)

A leader that had paused answered 404 for a member that its successor had acknowledged, in 12 of 12 rounds. Successes went
through a compare-and-swap, but rejections came from the local map. `CommandQueue` now holds a rejection until a read that started
after the submission has completed, and plans the command again. One read serves all queued commands. **Cost:** a rejection takes one
store round trip. `AdminClient` also let a later 4xx hide an earlier 504, and now reports both.

Tests: `CommandTest.ADeposedLeaderDoesNotRejectACommandFromItsOldMap`, `AdminClientTest.ARefusalDoesNotHideAnEarlierUnknownOutcome`.

## A stale linearizable read (durability-6)

etcd 3.4.23 reuses a ReadIndex's ID in a retry, so a paused leader can serve an old state; 7 of 22 reads missed an acknowledged ban.
Refusing that version would have excluded Debian's etcd. Every transaction now has a deletion of an unused key in its failure branch, which makes
etcd order it in Raft's log. It costs no quota, so it works under the space alarm. Periodic reads take the same path, since a stale one would look like a rollback.
**Cost:** each read is a Raft entry and a disk sync, about 5 a second for each following controller.

Test: `EtcdRecordsTest.AReadIsAnEntryOfRaftsLogEvenUnderTheSpaceAlarm`.

## Removing what does not exist (connectors-8, K2)

`DELETE` of a missing member or site got 200. That is also K2's mechanism, which a test now reproduces: the addition was still on its way from an isolated controller,
the removal was acknowledged as a no-op, and then the addition committed. Such a removal now gets 404. A retry with the same idempotency key still succeeds.

Tests: `ConsistencyTest.RemovingAMissingMemberOrSiteIsNotFound`, `ConsistencyTest.ARemovalIsNotAcknowledgedWhileTheAdditionIsStillOnItsWay`.

## A sanction that no mixer has (audibility-20)

With all controllers cut off from all mixers, a ban succeeded and had no effect. Nothing can cross that cut, so the commit stands, but the answer now waits until one mixer
reports the epoch (`DeliveryMonitor`), and is 504 after 1 s. Waiting for every mixer was rejected: one dead mixer would fail every ban. A success lists the unreachable ones instead.
The mixers' periodic reports would have added up to 100 ms to each sanction, so the leader asks. The list first held plain IDs, which `localemix admin` could not print.
**Cost:** about one 10 ms tick and a round trip to the nearest mixer; sanctions fail while no mixer runs.

Test: `ConsistencyTest.ASanctionFailsUntilAMixerHasAppliedIt`.

## A retry without a key (K3): no fix is possible

"Ban, unban, ban again" and "ban, unban, retry of the ban" are the same bytes on the wire unless the client sends a key, and they need different results. Requiring a key would break released clients.
Receipts that never expire would grow every server's map without bound. Test: `RetryKnownIssueTest.ARetryWithoutAKeyDoesNotUndoALaterChange`.

## Smaller leads

A JSON body with bytes after a null byte was accepted, and so was a `reference_distance` that read back as 0 (`ConsistencyTest.Refuses*`).
`site_capacity_listeners` summed the configured capacities instead of the measured ones, which kept `NoFailoverCapacity` silent (operator2-7, `ControllerMetricsTest`).
