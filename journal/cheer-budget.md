# The slot budget in a cheer

The first CPU-bound run of `SlotBudget` on real processes, a plaza of 1,500, skipped 16 frames at the start of the cheer.
We had claimed that mean costs approach the limit from the safe side. But the voice limit started from above, where a mean
overstates each step's saving, because the codec is most of a cheer. We had also removed narrowband.

`--simulate --cpu-delay --scenario plaza --players 500 --sites Frankfurt --seconds 14 --mixers-per-site 1
--threads-per-mixer 3 --capacity 2000 --seed 1`, one run each. Refused frames (%), with the violations in parentheses:

| Version | `--cost-scale` 1 | 1.15 | 1.3 |
|---|---|---|---|
| 07f085e | 0 | 30 | 35 (3,874 `unjustified_notice`) |
| `SlotBudget` as first written | 42 | 38 (273 `pair_gap`) | 41 (1,565) |
| The lowest limit at a surge's first lag, then narrowband | 41 | 47 | 48 (272) |
| Also a target of 95% busy instead of 90%, approached in smaller steps | 23 | 47 | Not run |
| Also narrowband before refusals (chosen) | 0 | 40 | 44 (272) |

At 1.3 the lowest limits do not fit, and the lag reaches 200 ms after 1.8 s. Skipping the decoder of refused speakers was
not built: in a plaza, every speaker is among somebody's nearest.

The plaza of 1,500 still fails. Measured alternately on an idle 32-core host:

| Version | Listeners on the busier mixer at the cheer | Delivered (%) | Main violation |
|---|---|---|---|
| 07f085e | 754; 754; 754 | 49; 47; 46 | About 17,000 `refused_among_nearest` in each |
| 5e2d610 | 796; 1,302; 1,500 | 43; 44; 40 | 168,191; 14,851; 2,140,745 `pair_gap` |

Why the crowd is split later, or never, was not traced.

The first run also named speakers of withheld mixes, through the reliable `CrowdUpdate`. Updates now wait for their mix
to leave, and the engine undoes those of a withheld one. Restarting the crowd each time would list every speaker again to
every listener, just when the mixer is behind.

## When the codec alone does not fit

All figures are simulated, one run each.

**Decoding only what somebody gets.** "Every speaker is among somebody's nearest" holds only for a mixer with many listeners in
the crowd. One with a few spends nearly all of its time on decoding. Each listener now has a `DecodeRadius`, 1.25 times its last
refusal's distance, and a frame outside every radius stays undecoded. The trace: 800 walkers on 60 x 60 m, of whom 70% cheer, at
`--sites Frankfurt,Stockholm --policy nearest --threads-per-mixer 4`. Three are in Stockholm, which is throttled to 18%.
Unexcused frames fell from 73,120 to 0, and `pair_gap` from 52 to 0. Those three hear about 100 voices. The plaza of 500 on one mixer gains nothing.

Decoding on demand, after each listener's selection, would be exact. It was not built: it needs a second pass over all speakers for
each listener, or locks on records that other workers read.

**The size of a skip.** The command above, on one mixer. Unexcused loss (%), with `pair_gap` in parentheses:

| Version | `--cost-scale` 1.3 | 1.6 | 2 |
|---|---|---|---|
| Skip the whole lag at 200 ms | 2.22 (264) | 11.4 (2,414) | 20.8 (5,357) |
| As outside a crowd: skip all at 140 ms, then at 40 ms | 2.46 (0) | 9.4 (0) | Not run |
| Skip 40 ms at a lag of 180 ms, and count no skip as speed (chosen) | 1.72 (0) | 8.5 (0) | 18.0 (0) |

The second has 50 ms less overhead, but would cut the cheers whose lag peaks between 140 and 180 ms, which lose nothing.

**Each skip caused the next.** The window of a skip had no crowded mix, so the budget ended its refusals, and listeners forgot
their decode radii. With `--sites Frankfurt,Johannesburg --policy nearest --cost-scale 1.15`, and the latter throttled to 19%, seeds 1 and 2 had
1,954 and 1,000 `pair_gap` at first, 1,442 and 1,173 with the two changes above, and 437 and 408 with this one. Their unexcused loss hardly changed.
That mixer still runs at half speed, and Frankfurt is refusing too.
Each Opus decoder also primed itself with six frames after a skip, which no counter showed. A refusing mixer no longer primes. Only a unit test shows that gain.

**Shedding stops early.** With three mixers at a cost scale of 2, two had 229 listeners at the cheer and the third 43. That one accepted 34
and then advertised no room at 80% busy, because `CapacityEstimator` charges the crowd's decoding to its listeners. Over the whole run the unexcused
loss was 0.49% before these changes and 0.69% after them. It includes a shortage before the cheer, when all 500 are on one mixer. Not fixed.

## After the batch encoder

Narrowband saved a fifth of 35 us, and saves nothing of 2.3. It is deleted, and so is the surge detector, which started refusals
after a single lag of 40 ms. Refusals now need two slow windows in a row. `SlotBudget` also decides the skips. The tables above were not run again.
