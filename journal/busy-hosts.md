# Gaps on busy hosts (K46, K47)

Model-run load tests on several hosts had gaps of seconds without a fault. Those runs were not traced or repeated. Instead, the real library and mixers
ran in virtual time with repeated stalls: 90 scripts of 10 s, with stalls of 100 to 800 ms and time slices of 1 to 300 ms. Both causes below give the
recorded symptom, but nothing shows that they caused it then.

## K46: a listener's host (fixed)

With stalls of 350 ms and slices of 10 ms, the listener was silent for all 10 s. With longer slices it failed over up to 23 times.
The library dropped every datagram that it read after a stall of over 300 ms, so it had no stamp with which to renew its lease.
That rule was older than the mixes' deadlines, which skip and report exactly the late ones. It now applies only after 2 s.

No script of a stalled listener fails over now, and only slices of 1 ms after stalls of 800 ms give a gap over 2 s.
By calculation, repeated stalls can move the deadline by one keepalive interval, because each burst ends with a packet of up to that age.
Tests: `RepeatedStallsCauseNoLongGapOrFailover`, and `ListenerPlaysNoMixThatHasWaitedTooLong` for the opposite case.

## K47: the mixers' hosts (open)

If all mixers stall together for 200 ms or more and run for 30 ms or less, gaps reach 10 s. Each stall outlasts the lease, and the client fails over
to the first mixer that answers. That mixer stalls again before it has subscribed and buffered a frame.

**Failed attempt.** A mixer that had held the client's Hello for over 25 ms got the grant 20 ms later, so that the holder could answer first.
Gaps over 2 s occurred in 13 of the 30 scripts before and after, with as many failovers. A longer wait would delay every failover under load.
Test: `RepeatedStallsOfAllMixersCauseNoLongGap`.
