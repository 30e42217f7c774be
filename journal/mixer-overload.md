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

## Still open

- The overload ladder was designed for crowds, where pairs are the cost. It cannot help where encoding
  is, so every listener keeps a lag of 400 ms. Only admission by measured cost can prevent that.
- Skipped slots yield one `late` notice for all speakers, whose interval also covers played frames. That is
  the likely cause of 13,000 of the remaining violations. The others (92 wrong delay estimates, 44 reference
  mixes and the 22 omissions) are not diagnosed.
