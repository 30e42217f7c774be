# Relays, and reports of loss between mixers

## Relay datagrams, not frames

A relay that understands frames could share its first leg among several destination sites. It would
also need its own loss accounting, and subscriptions, releases and the map would still not cross a
dead link. Passing on the sealed datagram keeps loss detection end to end and serves every channel.
We built only this form. It costs 20% of all packets at 120 mixers (6,990 of 35,576 a second per
mixer, `routing_benchmark`).

## Loss must be reported, but briefly

A property test moves players among 12 mixers under restarts and dead links, and requires each missing
frame to lie in a reported interval. The first version failed 144 of 300 seeds. The last passes 200 of 200.

| Cause | Fix |
|---|---|
| The interval ended exactly at the lost frame, inside the clock error | 50 ms of slack |
| The test required frames while `IsSubscribed` was false | The mixer reports that itself |
| After a switch to a relay, retransmission waited out a timer set on the dead path | Retransmit at once on a new route |
| `IsSubscribed` skipped a suspected peer that then recovered | Report at its recovery |
| Three seeds where the mixer had lost its last player | Nobody is left to tell; a test error, after two wrong guesses about gateways |

Generous intervals then broke the other limit, 2 s of `incomplete`:

- Reporting 1.2 s ahead of a failure, joined with the failover's own notice, gave 2.02 s after a plain
  kill. It is now 450 ms.
- Making `IsSubscribed` wait for suspected peers also fixed the fourth row, but prolonged every
  failover's notice. Reverted.
- Waiting for a restarted peer's snapshot added 1.1 s, while that peer caught up with the map. Removed.
- A mixer that resumed after a pause reported the whole pause, to its site and to listeners who had
  been mixed elsewhere. Both reports are now clipped.

## Dormant subscriptions by lease holder

With one list per block, applying subscriptions took 14% of the CPU time of a 200,000-player
simulation during the joins. Keying dormant entries by lease holder took `routing_benchmark` at 120
mixers from 601 to 538 ms per mixer and second. That is one run each on a shared machine, so within noise.

## Dormant subscriptions after a quick restart

In conditions 50009181, a holder restarted after 155 ms. Sources found it reachable again, and ended the dormant subscriptions
before its listeners had failed over. The standby lost 47% of its packets, so its active subscription took 1.8 s to reach one source,
and the gap was 2.4 s (simulated).

| Option | Result |
|---|---|
| Retransmit subscriptions faster on lossy links | Not built: it adds load to a saturated network |
| Forward a whole tile to a peer whose watermarks are overdue | Not built, for the same reason |
| The end of a holder's session keeps its dormant subscriptions active for a lease and a subscription's delay | Chosen. It adds only frames that the standby is about to request |
