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
