# A crowd whose voices nearly fill a mixer

## Problem

The first `peak` on real hosts delivered 57%. In the cheer, most mixers of Singapore went from about 2.5 to 3-4.8 of their 5 cores, and 13,000 listeners a second changed their mixer afterwards.
A mixer pays about 3 cores for 2,800 speakers, whether it has 1 of their listeners or 400.

`placement_benchmark --scenario peak --players 200000 --capacity 5500 --saturation 4500` with slow hosts and noisy delays showed these causes:

- A quiet crowd's mixer measured room, and kept about 1,500 ordinary listeners. The cheer then lowered its capacity, and the crowd was split again while it cheered.
- Utilization is concave: on real hosts, 1,800 listeners took 2.2 cores and 3,900 took 3.4. So a light site measured a capacity below the cheer's decoding, and the packer split the crowd over all of its mixers.
- One traveller in the crowd's region made a full mixer count as ready for a part of it.

## Steps

One run each in that model, with seed 7. The model charges nothing for refused voices, and the site that dies is not the same in all.

| Step, cumulative | Mixers with listeners of the plaza at the start of the cheer | Most other listeners on one with over 100 of them | Handovers inside sites in the 4 s from then |
|---|---|---|---|
| Before | 15 | 2,200 | 15,700 |
| A crowd's mixers have the typical capacity, and decoding is priced at 11 us instead of 19 (not kept) | 22 | 3,700 | 6,200 |
| A split must add 40% to the decoding; a crowd's mixer adds only its room in a cheer to the site's limit | 20 | 1,000 | 9,800 |
| A minority's decoding counts as at most 70% of a mixer; room is kept for deferred moves | 23 | 360 | 8,400 |
| Crowds are packed by the typical capacity, on no more owners than they need | 17 | 330 | 7,600 |

## What failed

- **Counting such a mixer as dedicated in the site's capacity.** The search for that capacity was no longer monotonic, and `CrowdSizeTest` oscillated.
- **Each mixer's own capacity for a crowd.** Its noise gave five mixers of one site about 9 listeners of the plaza each.

## Not done

A traveller who crosses the plaza still loads its own mixer until the handover. It no longer dwells, which the model does not show. A site with 15 listeners of the plaza gives them a whole mixer.
