# Realistic players and hosts in load tests

## Problem

Sweeps of `--random-faults` were nearly clean, while runs with other workloads broke promises: that family has only broadband
links, walkers and idle mixers. Bots also bypassed the library's capture and playout timing.

## Throttle

| Option | Result |
|---|---|
| A cgroup quota | Not tried: it needs a delegated cgroup, and the load test runs without privileges |
| Scale the simulated costs | Not tried: real processes have no counterpart, so the two results would not compare |
| SIGSTOP and SIGCONT in a 10 ms cycle, and the same schedule in the simulator | Chosen. It also delays an idle process by up to 10 ms, which a quota does not |

The two still differ. With 150 players in two sites and the busiest one-thread mixer at 3% for 4 s, the simulator delivered 81.8% and
real processes 99.99% (one run each, tagged frames). The simulator prices Opus whatever the codec, which is one cause.

## Stale map deltas

The emulator used to replay whole packets. The link's replay window drops those, so the map follower never saw one. It now decrypts a
controller's packet and appends an earlier push. In a run with 27 deltas and 2 mixers, the followers received 102.

## The second family of schedules

It has its own random stream, so the first family draws what it drew before. A seed of 60 players takes 0.65 s, against 0.46 s.
When it was added, 6 of its first 24 seeds failed, and none of the first family's.

Mutes and blocks start inside a talk spurt of a speaker who is in range. Random pairs would test nothing: few pairs of `world` hear each other.

## Bots on the library's timing

Simulated, 400 players for 30 s on the measured matrix, seed 1, before any change to the buffers:

| Bots | `world`: median, missed pairs | `wifi`: median, missed pairs |
|---|---|---|
| Own timing, with blocks at a random phase | 97.25 ms, 1.64% | 116.0 ms, 29.9% |
| `CaptureTimeline` and `PlayoutTimeline` | 97.5 ms, 1.70% | 113.5 ms, 27.1% |

The `wifi` figures predate stalls counting in the jitter bound, so too many pairs were feasible. The library aligns frames with the
device's blocks, so a 10 ms block costs nothing. Both classes take 0.3% of a simulation's CPU time.

The first `wifi` run had 18 mixes out of order. A 5 ms mix that was 3 ms late could start after its spliced successor, so a
splice now starts no earlier than the middle of its predecessor.

## Notices in a crowd

Of 64 seeds with a plaza of 100, seven had notices over 2% of the undisturbed time. Each was one event of 0.3 to 0.5 s for about 20
listeners. The first guess, that partly lost mixes went uncounted, was wrong. The checker overlooked two real losses:

| Loss | Seeds, of six traced |
|---|---|
| A frame that only other listeners of the same mixer required | Counting it cleared four |
| Speech before a second login has completed, which is not required | Counting it cleared the other two |
