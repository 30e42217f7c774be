# The checker

## Problem

Every promise must be checked on the load hosts, during the run, at 200,000 players. A record is too
large to check afterwards: 600 players for 40 s write 80 MB. But most verdicts need evidence from
another host, such as the speaker's dropped uplink packets or its lease holder at the time of a fault.

## Options

| Option | Result |
|---|---|
| Settle each frame a few seconds after its capture | Not built. Shards would need the faults during the run, and a notice that a failover delays would arrive after the verdict |
| Make capture times and uplink loss pure functions of the seed | Dropped. Which uplink copies were sent is known only to the speaker |
| Check each mix at once, keep run-length encoded histories, and decide the rest at the merge | Chosen. Shards share nothing and need no faults |

Memory grows with pairs times talk spurts, not with frames. It is not constant, so a run of many hours
would need periodic merges. Required frames are found by testing a whole spurt and bisecting while the
result is mixed, which is exact.

## Cost

In a simulated plaza of 500 players, all of them checked, the checker took about a third of the CPU,
most of it in the per-frame pair lookup and append. Prefetching the lookups, keeping the open run
inline and locating the speaker once changed a 400-player run from 29.7, 37.3 and 30.2 CPU seconds to
30.3, 29.7 and 28.3, alternately on a busy host. That is within the noise. Large runs therefore
bound the cost by sampling fewer listeners in crowds.

## Independent reading

A separate Python program, written from the definitions with no run-length encoding or bisection, read
two simulated records of 600 players.

| Figure | `world`, C++ / Python | `city-loss`, C++ / Python |
|---|---|---|
| Required frames | 615,355 / 615,355 | 588,278 / 588,279 |
| `pair_miss_percent` | 0.8814 / 0.8814 | 2.706 / 2.706 |
| `feasible_percent` | 67.17 / 67.17 | 67.56 / 67.60 |
| `mouth_to_ear_p99_ms` | 144.5 / 144.3 | 149.25 / 149.0 |
| `marginal_overhead_p99_ms` | 39.75 / 38.1 | 40.0 / 38.3 |

The C++ rounds delays up to 0.25 ms, takes the worse of two weightings for overhead, and counts a pair
whose feasibility changes in proportion. The one extra frame was a played one and was not traced; the
C++ interpolates capture times, which can move a boundary by 1 us.

## Which uplink loss excuses a frame

The first version excused a frame if any of its uplink copies was dropped. A second uplink serves only
some sites, so that seemed natural. It hid 705 absent frames, 0.11% of the `world` record. Counting them
took `pair_miss_percent` from 0.88 to 2.80, and exposed 21 last frames of spurts with no notice. The
checker now excuses a frame only if every copy was dropped, and clients repeat frames on lossy links.

## False alarms

Each of these was an error in the checker.

| Symptom | Cause | Fix |
|---|---|---|
| 488 `late_but_arrived` | Injected loss had dropped the frames | Require a loss-free uplink |
| A few more at route changes | Frames on the faster path overtook the last one on the old path | Require the same path before and after |
| Correlation of 0.38 on correct Opus mixes | One lag for all voices, while each has its own interaural delay | Fit a lag for each of the loudest voices. With 8 fitted, the lowest of 2,464 channels was 0.59; it is now 16 |
| Late `over_budget` notices in a plaza | The 5 s began at the first late frame, before the pair had the 100 frames that make a report due | Start when both conditions hold |
| 32 spurious failovers per listener-hour after a kill | Client status is sampled once per second, by when the lease has moved | Consider the holder of a second earlier too |
| `incomplete_over_2s` under random faults | Notices of separate crashes were joined | A further crash ends the period. One failure alone still has 2 s, which caught notices that spanned 2.01 s in `city-loss` |
| Correlation of 0.34 for one voice in a real run of 2,000 players | Not reproduced in simulation. The level was right, which fits CELT keeping a band's energy but not its waveform | Also accept a matching envelope, whose lowest correlation in 4,582 simulated channels was 0.95. An offset of one frame in real speech can now pass; the tagged codec still catches it |
| `fresh_position` on a 249 ms route | The check assumed at most 30 ms of buffering | Also use the observed mix times of neighboring frames |
