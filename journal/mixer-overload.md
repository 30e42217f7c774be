# A mixer with too few cores for its listeners

[Deadlines and budgets](safe-overload.md) have since replaced the ladder and the stall detector.

## Problem

A run on a contended host omitted frames without a notice. It is reproduced by giving one thread more
listeners than it can encode:

    localemix-loadtest --scenario rooms --players 400 --room-size 400 --talkers 40 --codec opus
        --threads-per-mixer 1 --settle-seconds 2 --seconds 5

The engine caught up on 400 ms of mixes in one poll, and the mixer read no grants meanwhile, so leases expired.

| One run each | Delivered | Unexplained omissions | Other violations |
|---|---|---|---|
| Catch up in one poll | 21% | 681,731 | 404 |
| At most 20 ms of mixes in a poll | 39% | 22 | 13,136 |

## Exact notices

Skipped slots yielded one `late` notice for all speakers, whose interval also covered played frames. Now
each pair gets its exact interval, and the engine skips to the present instead of staying 400 ms behind.
With `--scenario rooms --players 500 --codec opus --threads-per-mixer 1 --seconds 8`, one run delivered
79% with 2 unexplained omissions, which are not diagnosed, and no other violation.

The ladder also reported overload after a spike of a few hundred milliseconds, and placement answered by
moving listeners to far sites. That flag now follows a utilization that is smoothed over 1.5 s.

## Rejected: dismissing listeners

The ladder cannot help where encoding is the cost, so in that run every listener's overhead reaches 440 ms.
The commit "Try dismissing listeners from a saturated mixer" dismissed 3% of the active listeners every
100 ms, after 4 s of overload. The mixer settled at 202 of 500 players. But dismissed players also stopped
being heard, with no notice to their listeners, and had gaps of over 10 s: 1.3 million unexplained omissions
in 21 s. That breaks two promises to keep a delay goal, so the next commit removes it.

Refusing the same players at the join does keep the delay: with `--capacity 170`, `overhead_p99_ms` is 45.

## Dropping overdue mixes

At twice its encoding capacity, a mixer must omit half of the mixes. It now does so early, for listeners in turn,
instead of falling 400 ms behind. `SaturationTest`, in virtual time:

| Controller | Mixes sent | Lag p99 (ms) | In the first 3 s |
|---|---|---|---|
| Six more steps of the ladder | 40% | 12 | 174 |
| The same, with jumps in proportion to the lag's growth | Not recorded | At most 20 | 82 |
| The dropped share is proportional to the lag (chosen) | 50% | 23 | 67 |

No notice fits these omissions: `refused_for_load` excludes the nearest 32 speakers, and `late` excludes frames that
arrived before their mix. They are reported as `late`, like skipped slots. Real runs cannot evaluate that clause,
and simulated mixers do not lag. When we made them lag for one experiment, the checker counted the notices as
`late_but_arrived`, and found nothing else in `rooms` at 1.7 times the capacity (`overhead_p99_ms` 64).

The notice queue merged everything beyond 96 speakers into one notice, which covered played frames. It now names
every speaker. That alone made a skip in a cheer cost millions of notices, so one refusal stands for the far ones.

## Stalls are not overload

A lightly loaded fault run refused near voices 145 times. `pause` and `resume` faults on one real mixer reproduce that.
The rows are measured, one run each, with Opus, 14 s and mixers of one thread. The host's speed differed between them.

| Run | Before | After |
|---|---|---|
| `rooms`, 50 players (20% load); for 1 to 2 s, pauses of 45 to 100 ms that are 3 to 5 ms apart | 1,964 `refused_without_overload` | None. Frames that lag by over 400 ms are skipped |
| `rooms`, 250 players (75% load); a pause of 120 ms in every 720 | 5,337 `refused_among_nearest` | None, and every frame is played |

There were three causes. A growing lag took the ladder to its last step at any load. The lag of a single interruption
counted towards dropping. And after 1.5 s above 87%, a lag of 10 ms dropped mixes, although the mixer had idle time.

| Way to recognise a stall | Verdict |
|---|---|
| The threads' CPU time, or their time in the run queue | Rejected on paper. In the original run the kernel's counters showed saturation, or the clause would have been `refused_without_overload` |
| No dropping in the first seconds, or below a lag of 250 ms | Rejected on paper. Real overload would delay every listener that much |
| Compare the work with what the mixer carried when it last kept up | Chosen for light loads. A mixer under half load whose host stays over twice as slow now lags and skips, until placement relieves it |
| Leave out the lag of each interruption of over 30 ms | Chosen for heavy loads |

## A cheaper encoder

Only cheaper encoding lets an overloaded mixer keep every listener's nearest voices. Measured with libopus 1.3.1 on noise,
best of 15 runs:

| Encoding of 20 ms | µs | Verdict |
|---|---|---|
| The default | 36 | |
| Narrowband, 40 kbit/s | 31 | Too little gain |
| Narrowband, a target of 20 kbit/s | 28 | libopus narrows the stereo image: 76 to 274 `reference_mix` violations in each loaded run |
| Narrowband, 40 kbit/s in packets of at most 50 bytes | 28 | Chosen. No such violation |
| Narrowband mono | 13 | Loses the direction |
| 12 kHz samples passed as a 5 ms frame of 48 kHz | 12 to 18 | No longer a plain Opus stream, and adds 7.5 ms |

The first version scaled the 50 bytes by the mix's length. That left a 5 ms mix no room for a tagged fingerprint, and aborted the mixer.

| `rooms` on one thread, whose configured capacity is 200 | Refused before (%) | After |
|---|---|---|
| 400 players | 20.6 | 0 and 8.9, in two runs. The first refused near voices only as it started |
| 600 players | 49.1 | 43.8 |

Encoding is about 60% of the work, so no setting makes twice the physical capacity fit. Such a mixer still drops mixes, and says so.
