# A limited packet rate as a fault

## Problem

Storms behind a limited path had been provoked with an htb queue on the loopback device. That needs root, has no counterpart in the simulator,
and delays a mix before the tap sees it, so a standing queue can look like a second lease holder.

## Decisions

| Question | Options | Choice |
|---|---|---|
| One queue or one for each direction | Both fit "in both directions" | One, as in the htb experiments whose collapses it has to reproduce |
| The rate to which a second limit refers | The last 3 s; the first limit's | The first limit's. Otherwise 120, 30 and 120% would end at 120% of the squeezed rate |
| Where a downlink waits | In the emulator, before the tap; as a number that travels with the datagram | The number. The tap records the emission at its send time, even if the queue drops it |
| Whether a drop is injected loss | | No. Injected loss is left out of the misses, and the product's own traffic fills this queue |
| Manifests | | They bypass the queue and the rate. Only the load test asks for them, and in a crowd they outnumber the mixes |
| Threads | An owner thread for each queue; a mutex | A mutex, taken only if the trace has such a fault. Threads see a queue's arrivals up to a step out of order, so a wait can be up to 1 ms too long |

## Check

100 players on three mixers at 200, 30 and 200% behind 400 ms, at 0.3.0's behaviour. The clients' packets in the seconds around the squeeze:

| | Before | First | Second | Next | Then | Gaps over 2 s |
|---|---|---|---|---|---|---|
| Measured (invalid: 5.1 ms late at p99) | 4,010 | 8,540 | 8,383 | 4,900 | 3,001 | 100 |
| Simulated | 3,649 | 8,039 | 8,703 | 6,096 | 4,098 | 99 |

The first runs reported 100% delivered. The checker took every network fault other than a delay for a cut, so no pair was feasible.
