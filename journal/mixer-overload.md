# A mixer with too few cores for its listeners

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
