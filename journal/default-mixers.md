# Joins go to the default mixer of their tile

## Problem

With 60,000 players on 36 hosts, only 26 to 49% of the listeners were on their owner, and sockets overflowed in the joins while most cores were idle. With 100,000 on 120,
there were 125,000 handovers in 34 s. A join attached to a mixer that its player ID selected. The solver then packed each site onto as few mixers as it could, and packed it again as the population grew.

Counting the events of a simulated cold join showed more than the handovers. Every Hello passes the first core and the control, so 95 of them are about 50,000 a second for a mixer of the target.

| For each join (simulated, 48 mixers, the first 5 s) | Hellos | New attachments | Handovers | Reliable kB between mixers |
|---|---|---|---|---|
| Before (12,000 players, seed 9101) | 100 | 7.0 | 0.91 | 10.5 |
| Fewer probes, default mixers in the solver, referrals that clients ignored (3,000 players, seed 1) | 52 | 5.1 | 0.51 | 9.3 |
| Clients follow referrals | 50 | 3.1 | 0.035 | 4.1 |

The last two rows include 14 routine probes after the join, and no site is full in them. In the first, the European sites are nearly full.

## The rule

| Option | Verdict |
|---|---|
| The backend puts the owner in the token | Rejected on paper. It needs the map, and tokens last minutes |
| The solver adopts the mixer on which most of a leaf's players are | Rejected on paper. The first solve sees a hundredth of the players, while half of them are already attaching |
| A hash of 512 m tiles by mixer ID, as standbys had | Replaced. Each site divided the world differently, so a tile's frames missed the gateways, and the solver's larger leaves could not keep it |
| A low-discrepancy sequence over 1,024 m tiles, cut by capacity. Tiles are also the quadtrees' roots | Chosen |
| The same with 2,048 m | Not built. We estimated half the crossings, but a spread of 17% between the mixers' loads instead of 8% |

The solver starts a region on its default mixer, and returns it there at 1% of a site's listeners in each solve. That replaces the defragmentation and the moves to a neighbour's mixer.

## Spreading against packing

| Run | Packing | Default mixers |
|---|---|---|
| `placement_benchmark`, `city-loss`, 200,000 players, capacity 3,000: pairs missed (%) | 3.55 | 3.61 |
| Handovers inside a site, for each listener-minute | 0.23 | 0.32 |
| Mixers that decode a frame | 3.64 | 3.68 |
| Locales; snapshot (KiB) | 589; 149 | 1,147; 212 |
| Simulated `city-loss`, 3,000 players, 36 nearly full mixers, seed 9102: handovers in the trace | 744 | 545 |
| Datagrams for each player-second | 217 | 200 |
| Pairs missed (%) | 14.1 | 14.5 |

In `world` with 200,000 players, a solve on four threads of a loaded host takes 390 to 397 ms at p50, against 375 to 383 (measured, two alternating runs each), and a listener has 0.36 handovers a minute instead of 0.20.

So spreading costs 0.1 to 0.15 handovers a minute, and nothing measurable in decoding. It uses the mixers that were idle beside late ones.
The benchmark does not model the rule that a passing traveller keeps its mixer.

## Probes

A join probed its 24 addresses at once, again after 33 and 100 ms unless they had answered, and then until it had three samples. Repeats now stop at the first answer, because that mixer can announce the login, and two samples that agree suffice.
If both first probes of a site are lost, an older login there now ends up to a round trip to the nearest mixer later.

A token whose issue time is ahead of the leader's clock went from each of the 24 probed mixers to all others: 2,856 copies for each join, and 2% of a core on real hosts, whose clocks differ.
Now the mixers that attach a join send it to the player's homes. A restarted mixer still gets all such tokens from its peers.

## What failed

- **Referrals had hardly worked before.** A target without an ID equalled "no evacuated mixer", so the client skipped it, and asked another mixer of the site. That explains the small gain in [join-admission.md](join-admission.md).
- **Following every referral at once.** The same fix for the referrals of full mixers made joins chase stale advertisements, and two of them took over 2 s.
- **Referring to any owner with room**, and choosing a full mixer's referral by tile. All neighbours then ask one mixer: 1.8 to 2.1% stayed refused in `JoinsReachDistantMixersWhileTheNearOnesAreFull`. An owner now needs room for 16.
- **A substitute for an owner that is only suspected.** Listeners moved next to a jittering mixer, and lost up to 153 frames in `MixerJitterTest`. It must have failed.
- **Ordering no handover beyond a site's capacity.** The solver fills a site to 1.2 times what its mixers grant. With a limit of 0.95, the share on their owner rose from 83 to 90% in the run of 3,000, but handovers
  rose from 545 to 1,351 and misses to 16.8%, because full sites swapped listeners. Another site was the busiest in that run. It was removed.

## On real processes

With 4,000 joins on 24 mixers and ten cores (measured, invalid), a join sent 40 Hellos, and the mixers spent about 0.65 ms on it, with a flat profile. 18% still started in the wrong site, and as many on the wrong mixer, while seven threads waited for a core.
In the twelve that we read, the client had left a candidate that answered late or refused, or had no time for a referral.
With 6,000 on 36 mixers, ten cores were too few before and after: 27% and 14% of the joins were refused for over 2 s.

## Random faults

This ran after the change had landed, and the newer version has other changes too. With 100 seeds of `--random-faults` from 93100001, neither version fails. Of 100 seeds of `--random-conditions` from 93200001, the same three fail in both.

Seed 93200042 fails only in the new one, with `join_refused_without_load`. The client reported `overloaded`, probably after a dismissal by its throttled owner, while an idle mixer of another site referred it to that site's owner.
A referral is a refusal for load on the wire, so it counted against the idle mixer. The join succeeded. A reason of its own for referrals would end that, and was not built.

`LongFaultScheduleTest` first lost its known 19 frames with this change. With the later timers of the client, it has a gap of 2.2 s after three failures instead, also without the substitutes and the two rules for a shared pause.
