# Channels: routing, evidence and buffering

## Problem

A squad that spreads out could not talk, and a performer reached only 40 m. 200,000 players have about 80,000 squads, so a channel must cost messages only
for its members, and a stage must reach 10,000 listeners. Channels had to keep one emitter, order, the failover time and notices, while three other changes rewrote the data plane.

## Options

Only those with figures were built. The others were rejected by counting.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who knows a channel's mixers | Two homes by rendezvous hash. Two members cause at most 24 records in their first second, with 4 mixers or 40 | Telling every mixer, as for tiles: 119 messages for each membership. The twelve homes of a player: six times the messages. Forwarding frames through a home: a detour for every pair |
| Standbys | They register only to forward speech. A successor subscribes, and its release waits 300 ms | Subscribing them would double the frames between mixers. Without it a site's loss costs 0.5% of the frames of a 20 s run, and each gap is under 1 s in the system tests |
| Uplink | One optional field beside the frame | A packet of its own: a speaker for both targets on three uplinks would send 300 of its 320 packets a second |
| Downlink | A packet of its own, sent at once | Inside the mix's packet: a stage's listeners would leave their quiet links, and each frame would wait for a slot |
| Jitter buffer | Only in the client | Also in the mixer: two margins, and nothing is decoded there |
| Evidence | The speaker's client lists its frames, and the listener's client compares | Certificates from the listener's mixer, as for proximity. They need separate mechanisms for the downlink, for handovers and for a speaker's outage. End to end, one comparison covers these, and watermarks remain only for the runs themselves |

## Figures

Simulated `squads`, 1,000 players, 20 s, `--latency rtt_ms.csv`, seeds 1 and 2:

| | Channel pairs missed | Proximity pairs missed | Datagrams for each player-second |
|---|---|---|---|
| Second uplinks only for proximity | 2.69%, 2.24% | 2.38%, 2.17% | 139.1, 138.2 |
| Also for the sites of a speaker's channels | 2.06%, 0.96% | 2.29%, 2.17% | 141.0, 139.9 |

A stage on real processes: `world` with 4,000 silent Opus players who all listen, 4 mixers of 2 threads, 10 s, one run each. The trace's `roles.csv` and `targets.csv` were written by a script.
Other work loaded the host, so the missed pairs (6% to 70%) say little; simulated with 600 listeners, none missed.

| Voices | Listeners | Steal | Cores of all mixers | Of those for the stage |
|---|---|---|---|---|
| None | 3,510; 4,000 | 0.4%; 1.5% | 1.65; 1.64 | |
| 1 | 3,510; 4,000 | 0.2%; 5% | 2.69; 3.19 | 1.04; 1.55 |
| 4, a packet for each frame | 3,510 | 0.1% | 6.52, with 414 failovers | 4.87 |
| 4, sharing the first speaker's packets | 4,000 | 16% | 3.82, without a failover. 0.28% of the frames were absent, with notices | 2.18 |

With one voice the kernel had 1.63 of the 2.69 cores, `ChannelSender` 0.10 and the cipher 0.06. So only fewer packets would help, at the price of delay.

A player without channels costs a few null checks for each packet and service, and no byte on the wire. We did not time that: this host's runs differ by far more than 2%.

## What failed

- **Repeated runs.** A speaker repeats 3 s of runs to each new holder. After a failover and a handover they were 6 s old, and the listener remembered 5 s: it reported speech that it had played,
  in 3 of 150 fault schedules. It now remembers 20 s, and a handover no longer prolongs the repeats.
- **One set of reported time.** A refusal inside time that was already incomplete got no `channel_full`, so the checker saw a gap without a cause (1 of 150).
- **A fixed margin of 9 ms** around a missing frame. With a load generator 100 ms behind, one frame lay outside its notice. A run now carries the error of the clock offsets.
- **Four voices on a stage** saturated the mixers, although one was cheap. We had guessed that frames of one poll would share packets often enough; speakers' phases are unrelated.
- **A buffer for each login.** A speaker who rejoined at once was played from the new buffer before the old one had drained (2 of about 100 schedules with `--random-conditions`).
- **One channel for each frame, chosen without its time.** A listener who joined a second addressed channel lost the frames in flight, and one who left the first lost their evidence.
  A model-run tester found both. A run now counts for every shared channel.

## Open

Simulated `squads` with 60 players, seeds 733001 to 733100: no violation with `--random-faults`. With `--random-conditions`, 4 seeds have notices for 2.5 to 7% of their undisturbed time,
against a limit of 2% (733015, 733023, 733033, 733048). In the two that we read, a stage's listener had notices of 300 to 600 ms. Reporting a run's losses apart changed little,
so we suspect the margin for the clocks' error, which grows with jitter. Three seeds have a `gap_over_2s` of the mix, and one a `pair_gap`; we did not trace those.
