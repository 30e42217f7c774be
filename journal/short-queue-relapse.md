# A relapse behind a short queue (part of K28; open)

**Found by** a model-run reviewer, who examined why `MixerLinkSaturationTest` passes on only some seeds. The figures are simulated, with seeds 1 to 11 and 21,
and precede the [fix for standing queues](standing-queue.md). With queues of 20 and 80 ms, the same 7 seeds fail. With 400 ms, none does.

| Seeds | With a queue of 20 ms and no shortage | Cause |
|---|---|---|
| 4, 6, 8, 9, 10 | They fail too | The test's capacity, 7,420 packets a second, is fitted to seed 21. These seeds' speech needs 6,400 to 8,300 in its busiest 2 s, and drops then raise that to between 9,500 and 10,700 |
| 5, 11 | No drop, at up to 6,300 packets a second | The bug. Seconds after the shortage, the rate is still about 10% higher than without it. A peak of speech then overflows the queue, and the rate rises to 9,000 |

The additional packets were not counted by kind. By reading, they are repeated frames and searches, and `SaturationMonitor` throttles for only 2 s after its last lossy window.
No fix was tried for this test. [The storm's entry](failover-storm.md) has an attempt with a lower limit of loss.

**Test.** `SaturationKnownIssueTest.ShortQueueCausesNoRelapseAfterAShortage` searches for a seed that drops packets only after a shortage.
