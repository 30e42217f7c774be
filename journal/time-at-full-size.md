# Where the time goes with 200,000 players on 120 mixers

**Question for the hosts.** The rehearsal showed that a player costs too much at the target's density. It could not show what grows with the cluster:
the copies of a frame, the peer packets, the joins' messages, the solver, and the load test's own coordination. Which of these stops 120 mixers first?
The smallest cluster that answers it has a host for each mixer, 60 for the bots and one for the control plane. A third more are probed, because so many are defective.

## At the start: 0.4.0 before the flat core

    localemix-loadtest --scenario city-loss --codec opus --seconds 24 --seed 720101 --mixers-per-site 10 --threads-per-mixer 5 \
        --load-threads 6 --pin-threads --xdp --players N [--capacity C] --hosts ...

Measured once each on af8b3461, on the best 181 of 240 virtual hosts of 8 cores. None of the 181 had a defect in the probe, but a good one had 6 to 8% of steal
and a round trip of 22 to 25 ms at p99. **Every run is invalid**, because that network made the emulator late, and each has violations.

| Players, capacity | Emulator late, p99 (ms) | Delivered (%) | Missed (%) | Overhead p50 (ms) | Handovers | Gap p99 (ms) | Mixer cores | Largest RSS (MiB) |
|---|---|---|---|---|---|---|---|---|
| 10,000, default | 10 | 99.91 | 34 | 59 | 5,885 | 845 | 23 | 240 |
| 100,000, 2,500 | 25 | 97.9 | 73 | 86 | 124,855 | 1,717 | 197 | 852 |
| 200,000, 3,500 | Over 100 | 9 | 99.9 | 218 | 49,470 | 8,762 | 316 | |

- With 100,000 players, a quarter of the mixers used a fifth of a core, and the busiest three cores. Every listener was handed over more than once in 34 s.
- With 200,000, the threads ran only 40 to 65% of the time, while sockets dropped 11 million datagrams in the joins and 5 million in the next 8 s. Page faults took 8% of the mixers' time.
  Mixers served a map that they knew to be old, and a solve took 1.2 s at p99.
- The load test had a feedback loop of its own. Each host requested each missing bundle every 3 ms, and three congested hosts answered with about 100,000 packets a second.
  Datagrams were up to 22 s late, so the second half of that run says nothing about the product. Requests now back off, and repeats have a budget.
- Host 0, with the controllers, had been given the worst of the 181 hosts, and lost a third of its time to steal.

**A second question for the hosts.** Steal grew with the network's traffic, on every host. Do the load test's idle threads, which keep all 8 cores from halting,
take the time that the hypervisor needs for that traffic? Then spinning on fewer cores would lower the jitter. Nineteen hosts answer that.

They do. The medians of the probe on 24 hosts, and one run each of `world` with 10,000 players on 12 mixers (af8b3461, seed 720401, 14 s, `--capacity 2500`), under `taskset`:

| Cores that spin | Probe: steal (%), round trip p99 (ms) | Mixer threads | Transit p99 (ms) | Missed (%) | Glitches a minute |
|---|---|---|---|---|---|
| 8 | 7.2, 19.6 | 5 | 10.3 | 8.9 | 36 |
| 7 | 0.7, 10.0 | 5 | 9.2 | 6.6 | 19 |
| 6 | 0.2, 5.3 | 4 | 6.8 | 5.9 | 17 |
| 5 | | 3 | 6.3 | 6.3 | 12 |
| None: no `--pin-threads` | | 5 | 10.6 | 14.0 | 35 |

All five runs are valid and have no violation. So a test host gives 6 of its 8 cores to the load test. Earlier rounds took that jitter for a property of the hosts' network.

On one machine with more mixer threads than cores, `--pin-threads` does harm: 2,400 players on 12 cores missed 41% with it and 3% without (once each, beside builds).
Spinning threads probably make the kernel stop searching for an idle core. Packing the threads by load gave 26%, and `SCHED_RR` 17%, both in invalid runs.

**A third question.** Halfway through the redesign, what is the bottleneck at the target's density? The rehearsal's 36 mixers answer that.
