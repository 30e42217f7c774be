# Cheers on the multi-core mixer

## Problem

A cheer that did not fit lost near voices too. We sampled the real processes with `perf`, and logged each core's lag and limits every 100 ms:

    localemix-loadtest --scenario plaza --codec opus --sites Frankfurt --mixers-per-site 1 --threads-per-mixer 4 \
        --seconds 10 --settle-seconds 3 --latency FILE --players N

The host had 8 virtual EPYC cores and also ran the bots. Its speed varied by 40% between runs. Unless noted, a private build of the
load test checked a sample of the listeners, as it normally does only above 2,000 players. Their manifests would distort the profile.

With 1,500 players, the lag reached 180 ms within half a second and stayed there, although the voice limit was at its lowest.

| Work in that state | Share of the mixer's time |
|---|---|
| Resolving speakers with stale poses, in every scene | 16% |
| Listing every voice again after each skip | 8% |
| The matrix product and its gains | 3% |

## Attempts

Each row is on top of the last. One run each, so changes in one row were not separated, except by the profile.

| Change | Frames lost without an excuse at 1,500 and 2,100 players (%) | Profile |
|---|---|---|
| Before | 8.7; 7.6 and 19.5 | |
| A short search for later poses, earlier refusals, and huge pages for the whole heap | 7.6; 13.9 | That search: 7.7 to 2.5% |
| Skips keep phases and voice lists. During refusals, records get a later pose and buffers their full margin. Updates are serialized once. Huge pages only for the reserve | 2.5; 16.9 | Listing: about 2% |
| A frame is decoded once 8 listeners have excluded it | 0; 3.6 | Asking the listeners: 12 to 3% |
| Prefetched poses and a vectorized refusal | 0; 3.2 | Later poses: 5 to 2% |

- The largest item was an optimization. To leave a voice undecoded, each core asked all of its listeners about each frame.
- With 1,000 players, the change to 20 ms mixes in the middle of a cheer itself seemed to start the refusals: it changes the delay of half of the
  pairs. A core now changes as soon as the voices multiply, if it was over 28% busy.
- `refused_among_nearest` appeared with 3,000 players, at radii of 3 m. The bound of 256 voices for each mix could shrink the radius
  without limit once its margin was wide. A unit test reproduces that, and the radius now has a lower bound. The run was not repeated.

Wrong guesses:

- Huge pages seemed to save 27% in one pair of runs, but a second run without them was as fast. For memory that is not yet
  resident they coincided with stalls of 40 to 120 ms at the start of the cheer. The reserve keeps them, with no proven gain.
- A reserve of 56 MiB for each core instead of 16 changed nothing: 2.8 and 2.5% lost.
- Refusing from a lag of 20 ms instead of 40 showed no gain.
- Shortening backlogs from 250 speakers instead of 1,000 showed no gain either. With it, 800 players lost 0.10% of their frames, and without it 0.04%.
- A fifth thread does not save 2,100 players: 0.6 and 5.1% lost.

## Result

| Players | Version | Refused (%) | Lost (%) | Pairs missed (%) |
|---|---|---|---|---|
| 800, with `--load-threads 4` | Before | 13 | 3.6 | 88 |
| | After | 2.3, 3.7 | 0.10, 0.04 | 27, 36 |
| 1,000, with `--load-threads 4` | Before | 0.1, 5.8 | 0, 0 | 33, 77 |
| | After | 0, 0, 0 | 0, 0, 0 | 5.7, 8.6, 10.2 |
| 1,500 | Before | 72, 73, 73 | 8.7, 6.5, 6.1 | 97 to 98 |
| | After | 64, 63, 45 | 0, 0, 0 | 95 to 97 |

But for the second of 800, the runs after the change still had the shortened backlogs. With every listener checked, 1,000 players had 46% refused and no
violation, but the bots fell behind; 700 had no refusal and lost 0.29%.

## Left

- The profile of a refusing core is flat: 15% kernel, 13% codec, and no function above 5%. Each core still buffers every speaker, and
  classifies all of them for each listener. Neither refusals nor more cores reduce the first part. Shared jitter buffers were not built.
- 800 players had 2 to 4% refused in both runs while the logged core had no lag, so we suspect an uneven balance.
- When overloaded bots lose grants, the listeners' backlogs collapse a cheer of 1,000 that otherwise fits.
- Many runs with 1,000 players violate `covered_share`, with 2.5 to 4.3%. See below.

## The notice before the cheer

We suspected core migrations, which was wrong. In two traced runs (3.90 and 3.93%), the notice matched speaker 928's frame of 3,986 ms, which
the checker lists as lost. The notice is true, but spans 94 to 154 ms for most sampled listeners: 57 ms at the mixer, and the rest varies with the listener.
So 38 to 68 ms of it fall into the next second. The teleports and other losses leave only about 0.95 s of judged time for each listener, nearly all in that second.
In simulation the mark was 40 ms earlier, and the share was 0.095%.

This is the known defect of runs with only seconds without a loss. It is not fixed: narrower margins could leave an omission unexplained on an asymmetric link.

## Disclosed speakers under overload

One run had 6,627 `disclosed_speaker`, but the load generator's sockets had dropped 670,165 datagrams. A mix that is dropped
before the tap looks unsent, so that run proves nothing. Reading the code showed two real faults, which are fixed. Neither was shown to occur in that run.

| Fault | Fix |
|---|---|
| A mix that the kernel refused counted as sent, so its `CrowdUpdate` named the speakers | `UdpSink` reports its deadline as missed |
| The separate manifest parts of an audited listener had no deadline, and left without their mix | They have the mix's deadline. It can still pass between them and the mix |

## A cheer that exceeds a shared host

`--scenario plaza --players 350 --codec opus --seconds 30` runs 24 mixers and their bots on 8 cores. Each row is one valid run, on one of five hosts.

| Commit, threads | Pairs missed (%) | Delivered (%) | Refused (%) | Violations |
|---|---|---|---|---|
| 07f085e, 1 | 86 | 70 | 30 | 14,184 `unjustified_notice` |
| 07f085e, 1 | 86 | 76 | 24 | 4,675 of those |
| 970f267, 1, on the host of the previous row | 48 | 99 | 1 | None |
| 970f267, 1 | 89 | 75 | 11 | 71,018 `pair_gap`, `excess_loss`, 41 `old_frame` |
| 970f267, 3 | 89 | 71 | 9 | 89,228 `pair_gap`, `excess_loss`, 8 `old_frame`, 23 `unreported_pair` |
| 970f267, 3 | 90 | 80 | 6 | 66,696 `pair_gap`, `excess_loss`, a gap over 2 s, 10 `unreported_pair` |

Ten seconds after the cheer, the last three still missed 14 to 54% of the pairs, and the first two 4 to 5%. Most of their misses have the
cause `lease_change`, so mixers probably shed listeners to peers that are as short of time. That was not traced.
