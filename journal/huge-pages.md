# A mixer's heap on huge pages

**Problem.** On real hosts, page faults took 8% of the mixers' time, and the rest of the profile was flat, with cache and TLB misses everywhere.
Each thread prefaulted 16 MiB of huge pages, a quarter of what it used. An earlier trial had found no gain in huge pages or mimalloc ([data-plane-tuning.md](data-plane-tuning.md)).

Measured on 32 quiet cores without AVX-512, on e0aeec1c: `world`, 6,000 players on 12 mixers, 12 s, seed 720301, `--pin-threads --xdp`, three alternating runs.
The misses are high in all rows, because `--pin-threads` had too few cores ([time-at-full-size.md](time-at-full-size.md)).

| Variant | Players per core | Pairs missed (%) | Largest RSS (MiB) |
|---|---|---|---|
| A reserve of 16 MiB | 484, 502, 509 | 30, 31, 24 | 230 to 245 |
| A reserve of 84 MiB | 524, 517, 551 | 19, 22, 19 | 358 |
| `glibc.malloc.hugetlb=1` | 490, 496, 542 | 25, 28, 25 | 233 to 237 |
| jemalloc with `thp:always`, and the larger reserve | 529, 510, 556 | 22, 24, 19 | 266 to 269 |
| mimalloc with large pages, preloaded | 583; two runs aborted in glibc, probably through `mallopt` | 22 | 322 |

In the cheer's benchmark, a heap on huge pages took a pair from 32 to 24 ns.

**Decision.** The reserve grows with the mixer's threads, up to 84 MiB each. It has the gain of huge pages without their first use, which stalls a virtual host's thread
for milliseconds. It costs a large mixer 1.3 GiB from the start, and a mixer of one thread nothing. mimalloc may gain 6% more, but the pools of the flat core remove most of the allocations that it speeds up.

A thread that extends the reserve in the background was not built: `MADV_POPULATE_WRITE` holds the lock that the allocator's `mprotect` waits for.
