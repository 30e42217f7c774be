# Random loss on a mixer's link turned off loss repair (check-core5-2)

A model-run tester dropped 20% of one mixer's packets. 19 to 29% of the speech was degraded, and 10 to 12% before the [failover storm's fix](failover-storm.md).

**Cause.** `SaturationMonitor` took any loss over 15% for saturation. The mixer throttled its clients, which then repeated no frames.

**Fix.** A peer link's gap counts only after eight consecutive round trips of over 10 ms above that link's lowest. This removes most of the cost that the storm's entry records.

**Cost.** By reading, a full queue of under 10 ms is no longer detected, and heavy random loss still throttles if most peer routes have also become over 10 ms slower.

**Test.** `MixerLinkLossTest.RandomLossIsRepaired` (simulated: 70.8% delivered before, 94.3% after). `MixerLinkSaturationTest` still passes with queues of 20, 80 and 400 ms.
The tester's script passes: 5 to 8% degraded, and 6 to 10% with `--control`.
