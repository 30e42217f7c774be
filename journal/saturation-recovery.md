# Recovery from a saturated network (overload-4, K28, K74, K88, K8, K27, K29)

A model-run tester found that audio stayed incomplete at 1.2 times the normal packet rate. [One cause](idle-link-rate.md) was fixed before.
Counting the packets of `SaturatedClusterTest` by kind, at 1.03 times, showed four more.

| Cause | Fix |
|---|---|
| 54 clients made about 200 failovers between mixers behind the same queue, and each later needed a handover | With a queue towards two sites, a client postpones handovers |
| Congestion ended 10 s after the last loss, with 250 ms still queued. The servers' packets then doubled | A fall of the round trip by 20 ms counts like a loss, once there has been one |
| Idle links sent more as the throttling ended, all at once | They send every 500 ms, without extra samples, for 30 s |
| A new queue of 100 ms started a search by every client within a second | After recent congestion, a queue towards two sites throttles at once |

**Failed attempts,** at 1.03 times and six phases each. Slower idle links with the longer congestion recovered in none. Staying with the
holder added one that relapsed later. Postponing handovers, which had been [rejected](overload-collapse.md) alone, made two recover for good.

**Result** (simulated, starts shifted by 37 ms). With a queue of 400 ms, 28 of 28 starts pass at 1.2 times, and 16 of 16 at 1.1. With 100 ms, 8 of 8 pass at 1.1.
The test now includes 1.1, and checks that the packet rate returns (K88). That check failed in one case after 52 s, within the 60 s for which mixers keep short mixes, so it follows after 72 s. The tester's script passed once on five cores, before the change to idle links: no loss, and complete audio
after 6 s. On two cores its audio loop is late, with and without `--control`, so it gives no result.

**Cost.** After congestion, a standby's failure is noticed up to 250 ms later. A congested client stays off its owner until the queue has drained.

**A regression (check-range-3),** found by a model-run tester. The client at first also refused to fail over from a holder that answered. A slower access link looks like
a shared queue, so a listener whose holder hardly heard it had gaps of up to 6.8 s. That rule is removed, and the counts above were not repeated without it.
The test's ten cases still pass. Test: `ConversationTest.ListenerBehindAQueueLeavesAHolderThatItCannotReach`.

**Open.** At 1.03 to 1.06 times, the returning handovers or short mixes refill the queue in some phases. `SaturatedClusterKnownIssueTest.RecoversWithLittleSpareCapacity` shows that at 1.01 times, over a minute. Of 12 later cases from 1.01 to 1.08, four failed.
The former `SaturationKnownIssueTest` passed its check at 12 s. Extended by 40 s, it failed in two builds and passed in the next, so it was removed.

[The failover storm](failover-storm.md) (K8, K27, K29) had two further causes.
