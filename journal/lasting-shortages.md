# Listeners move only for a shortage that lasts

## Problem

48 mixers that share three cores did not recover from a pause of all: handovers went on at 100 to 230 a second, and kept them saturated.
On real hosts, a world without faults had over one handover for each listener-minute. We had blamed the shedding to standbys, and the quota of moves.

A private build logged each mixer's level and capacity every 100 ms, and each redirect. It showed five loops.

| Loop | Evidence (measured) | Change |
|---|---|---|
| A loaded mixer waits for a core, so it seems four times as slow as its idle peers, and leaves every role. Its successor is next, and the first has recovered by then | 605 of 13,500 samples were `degraded` or `failing`, and only 320 `saturated`. The summed capacity fell by a quarter | Compare with peers that have at least half of its listeners. Placement refills a degraded mixer over minutes |
| Four saturated mixers of 48 were no widespread shortage, although twelve had all listeners | The same run | A third of the listeners on three or more mixers counts too |
| One late slot lowers the capacity for 1.5 s. The solver moves the difference to another site, and back | A capacity of 2,000, 240 and 2,000 within a second; 379 listeners from Dallas to Washington and 233 the other way | The controller gets the maximum of 2.5 s. A mixer sheds after four late samples |
| After a shared pause, idle mixers answer first. Clients attach to them, and leave holders that are still reading their queues | 2,750 attachments in 0.3 s, for 400 clients | The holder gets a quarter of the silence more, and no candidate opens before then |
| The capacity stayed at its last steady value for as long as a cluster-wide shortage lasted, also if that value was from before anybody spoke | On real hosts, 12 of 36 mixers stayed at 95 to 98% while others had room | Placement gets the present value, and also acts above 92% without saturation |

Two further changes come from reading. The controller solves nothing while most mixers stop or resume reporting, and the price of a handover rises while the solver orders over 0.4 for each listener-minute.
In `placement_benchmark` (8,000 players, 50 ms of overhead), prices of 0.02, 0.05, 0.1 and 0.2 give 0.33, 0.20, 0.10 and 0.04 moves, and miss 6.6, 6.9, 7.3 and 7.9%. So lateness alone did not cause the handovers, and the lowest price stays the usual one.

## A pause of all

Measured, valid, one run each: 48 mixers of one thread on three cores at 80 to 85% of their time, on a shared host. Each row includes the previous ones, and the later ones other changes of the data plane too.

| Version | Pause (ms), players | Failovers | Handovers | Misses (%) before; in each second from the first whole one after |
|---|---|---|---|---|
| Default mixers | 300, 450 | 332 | 1,410 | 2; 38, 39, 54, 51, 37, 54, 60, 47, 73 |
| The first two changes, and the price | 300, 450 | 68 | 153 | 3; 33, 21, 19, 23, 13, 9, 12, 10, 7 |
| | 1,500, 400 | 315 | 323 | 1; 82, 63, 69, 63, 52, 39, 41, 38 |
| Time to catch up; 30% of the listeners may return to saturated owners in a second, not 10% to the others | 300, 450 | 45 | 123 | 2; 20, 17, 9, 40, 24, 10, 11 |
| | 1,500, 400 | 201 | 139 | 3; 90, 55, 60, 25, 36, 28 |
| No candidates until then; mixes of 20 ms. 73 to 81% of the CPU time | 300, 450 | 38 | 91 | 1; 11, 6, 0, 3, 9, 20, 3 |
| | 1,500, 450 | 60 | 70 | 0; 37, 13, 11, 6, 2, 3 |

The last two have no violation. Their packet peaks are 1.7 and 2.0 times the earlier rate, and the mixers' own packets stay a third higher for over 5 s.

**Wrong guess.** We took the attachments for requests that had waited in the sockets, and dropped those over 400 ms old. 2,200 remained: they were new. That rule was removed.

## A busy world

`world` with 3,000 players on 12 mixers of two threads, with the generator on ten cores of a loaded host, for 10 s. The mixers lacked CPU time in all of these runs, and the host's noise is as large as the differences.

| Version | Handovers |
|---|---|
| Before the third change | 1,760; 1,359; 894 |
| The controller gets the maximum | 370; 1,339. The second had two bursts of shedding |
| All changes | 748, most of them after three seconds of saturation |

Where mixers share cores, no move between them helps, and nothing in the product knows that they do.

## Far beyond the capacity (open)

Both runs are measured and invalid. Three mixers on one core, with a capacity of 2,400, admitted 1,380 silent players, and delivered 25% once they talked. A cheer of 600 on 12 mixers with two cores delivered 3%. Neither refused a frame.

The first also showed a cost of the last change above. Mixers that are far behind measure a capacity of a few listeners, and placement ordered up to 200 moves a second between saturated ones.
It now needs a mixer that is not saturated, and takes at most 60% of a mixer's listeners in one solve. Only `PackingTest` shows that.

## Stampede

Measured and valid, with 3,400 players on 12 mixers and 12 cores: no violation, joins of 1.06 s at p99, and 291 handovers. The misses rose from 1 to 13%, and were at 3% five seconds later. With 5,000 the cores did not suffice, and frames were lost.
