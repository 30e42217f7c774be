# Frames that a faster route overtakes

A jitter buffer waits only for frames that it knows of, and only for a short time. Twelve failing seeds of the simulated `plaza` sweep
were traced by listing each unexcused frame with both players' leases.

| Cause | Seeds | Change |
|---|---|---|
| A mixer in a delayed site subscribed for 100 ms, and so became the gateway. Its hop added twice the delay, and direct frames then overtook it | 50002565, 50000549 | No gateway in a site with slow internal links. A mixer that is slower than its site ranks last |
| A second uplink attached 200 ms into a spurt, and saved more than that, because the holder's access link was slow too | 50002565 | A new uplink also waits for the difference between the access delays |
| The checker took the direct delay of a cut link as a position's age, at 39.7 m | 50001257 | It uses at least the best route that exists |
| A release to a successor that a fault then hits | 50001212, 50001215, 50001369, 50002391, 50000549 | See [transitions](losses-at-transitions.md) |
| An evacuation between two sites that reach each other dropped the backlog | 50000005, 50001717, 50002139 | The same |
| Confirmations of a stale pose lapsed, or a buffer stayed deep after the slow gateway had gone | 50000676, 50001080, 50000549 | See [stale frames](stale-frames.md) |

Three seeds still failed after all of these:

- 50000549: listeners leave a mixer with 199 ms of added delay. The release reaches the successor after it has held the next frames for
  too long, so each pair loses about six. In a crowd that is `excess_loss`.
- 50002139 and 50000005 lost frames at the end of a partition. [routes-during-evacuation.md](routes-during-evacuation.md) has their fix.

We first blamed hold times in 50002565. The trace had no common clock, and those frames were from the fault's start, which is excused.

A longer wait in the jitter buffer was not tried: it would keep up to 400 ms of needless delay. Bypassing a gateway sends as many
packets as before, but more of them between sites. With the first three changes, 400 new seeds of random faults (from 70000000) had no failure.
