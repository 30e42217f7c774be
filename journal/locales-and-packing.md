# Locales, shards and packing

Figures come from `placement_benchmark` and `placement_optimality`.

## Overrides name a site

The first map layout gave each shard and override an owner mixer and standby sites. A traveller's
override would then change at every mixer boundary, and every standby change would rewrite locales.
Now an override names a site, each leaf has a shard in every live site, and standby plans are per
site. At 200,000 players, the snapshot has 96 KiB and the deltas 4 KiB/s. The first layout was replaced
before it was measured.

## A crowd is split by hash, not by area

The generated plaza lies on the corner of four root tiles. With one mixer per leaf, its players would
change mixer every few seconds, and every mixer would still decode every speaker. So leaves with a
heavy cut form one region. The cut is relative to the pairs inside the lighter leaf, because an
absolute threshold would join all of an evenly dense city.

## How full to fill a mixer

| Lowest target fill | Handovers per listener-minute, 3,000 players on 120 mixers of 400 | Mixers that decode a frame, 4,000-avatar plaza on mixers of 6,400 |
|---|---|---|
| 25% | 0.67 | 17.0 |
| 50% (chosen) | 0.41 | 13.4 |

The load already includes the failover reserve, so 50% leaves room.

In `peak` (20,000 players, mixers of 640, limit 1.12%), misses are 1.34% with sites filled to 95%,
1.07% at 100% and 0.82% with ample capacity. With an earlier cost model, 92% cost half a point more
than 95%. I kept 95%, since full sites refuse joins. [load-model.md](load-model.md) revisits that.

## The `min-sum` heuristic

| Local search | Mean gap to CBC | Largest gap |
|---|---|---|
| Nodes, edges, components, and ejection of one node (15 instances) | 0.27% | 3.5% |
| Reinsertion of up to 10 random nodes instead of ejection (100) | 0.07% | 4.0% |
| Up to 16 nodes, two of them forced onto a random site (100) | 0.005% | 0.48% |

## Solve time

I planned to re-evaluate only a share of the listeners in each solve, but a full solve fits the time
budget and needs no invalidation. At 200,000 players on one thread of a busy host, gathering each
listener's delays once into a dense row, and looking shards up per region instead of per listener,
took 393 ms to 262 ms (one run each). The sorts and the encoding are serial, and limit the gain from
more threads.
