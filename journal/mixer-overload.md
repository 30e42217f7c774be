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
