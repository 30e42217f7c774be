# Peer packets that doubled after a pause

## Problem

After a pause of all mixers for 300 ms, 48 mixers on three cores sent each other twice as many packets, and stayed there. We suspected a loop in the
failure detection: false timeouts that start relays and fast heartbeats.

That was wrong. Temporary counters on real processes (350 players, Opus, one valid run each) gave these packets a second, for all mixers together.

| | Before the pause | All awake, without voice | 10 s after the pause | The same with the three changes below | All awake with them |
|---|---|---|---|---|---|
| Total | 33,300 | 50,600 | 71,600 | 59,700 | 31,500 |
| Voice and its copies | 8,000 | 0 | 13,900 | 13,500 | 0 |
| Reliable records and broadcasts | 8,600 | 16,800 | 19,800 | 19,500 | 8,600 |
| Heartbeats and probes | 8,600 | 19,900 | 19,300 | 13,700 | 15,200 |
| Other messages, mostly capacities | 2,400 | 5,100 | 6,000 | 4,600 | 5,100 |
| Sent again by relays | 5,600 | 8,800 | 12,700 | 8,400 | 2,600 |

Before the pause most mixers were idle, and asked for slow heartbeats. The failovers gave each an attachment, and an awake mixer sent 1,050 packets a second
whatever its load. About 110 handovers a second then kept all awake, scattered the listeners and changed subscriptions. Afterwards 3% of the paths were
down, under 0.5% were probed for loss, and no mixer took over another's monitoring. So each part is bounded, and nothing between mixers feeds itself.
The doubling lasts as long as the handovers do. It did not end in either run.

## Changes

| Change | Gain while all are awake (measured) | Result |
|---|---|---|
| A watermark's acknowledgement waits for the peer's next watermark | 8,200 packets, and 1,700 of relays | Removed for now, see below. It is in the commit "Halve the packets that mixers exchange without voice" |
| A link without voice keeps its faster relay ready with heartbeats at 500 ms | 3,900, and as many of relays; direct heartbeats rise by 1,900 | Removed for now, and in the same commit. One case of `SaturatedClusterTest` failed with it, which was not traced. That test's capacity is relative to the normal packet rate |
| Slow heartbeats at 600 ms, so that capacity advertisements replace them | 2,700, and 600 of relays | Removed after the run above: two of `NeighborRelayTest` and one seed of `DegradedGatewayTest` then noticed their fault too late |

The three shared one run, and the counters' categories separate their gains. None of the three is in the product.

**Delayed acknowledgements exposed two weaknesses of the client.** The system tests draw all losses from one generator, so fewer peer packets change which
client packets are lost, and two tests then failed. Both pass only by their seed:

| Test | Failures at other start times, with prompt acknowledgements | With delayed ones |
|---|---|---|
| `ListenerBehindAQueueLeavesAHolderThatItCannotReach` | 21 of 60 | 18 of 60 |
| `LossRestoresTheFullRateWithoutAFailover` | 4 of 20 | 4 of 20 |

Restore the delayed acknowledgements once the client passes both at any start time.

## Idle mixers

With 120 idle mixers, 70% of the time was in user space, on cold caches, and an eighth was the review of all links, five times a second.
The median was 1.59% of a core (measured once, on four cores, with temporary counters).
The same commit let an idle mixer whose direct paths all work review them once a second. In one case of `MixerJitterTest`, a listener then
did not return to its site within 15 s. That was not traced, and the change was removed before its gain had been measured.
