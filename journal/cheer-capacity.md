# Cheers beyond the CPU time (overload-5, K49, K50, K51, K83, C1, C2, C9)

A model-run tester ran a `plaza` of 600 on 12 mixers that shared two cores: 16 to 19% was delivered, and 1 to 3% refused.

## Where refusals end

One simulated mixer with 200 players, throttled after their joins:

| CPU time (%) | Delivered (%) | Refused (%) | Lost (%) |
|---|---|---|---|
| 38 | 100 | 0 | 0 |
| 34 | 91 | 9 | 0 |
| 31 | 85 | 12 | 3 |
| 28 | 72 | 14 | 14 |

So refusals work, but save only about a tenth of the time. Every speaker is among somebody's nearest, and must be received, forwarded and decoded.
In a profile of the tester's case (measured, in a run that was invalid because the bots fell behind), the kernel took 40% and encryption 9%.
The symbols of decoding, mixing and encoding had 6% together. No refusal that spares the nearest voices fits that case.

## Fixed: admission (K49 on one mixer, K50, C9)

The calibrated capacity was 750 per thread, and the default grew with the threads. Neither fitted a cheer. [Measured cheers](cheer-overload.md)
lost about 3% with 2,100 players on 4 threads, and with 4,000 on 16. Taking both as a load of 1.03 gives 1.24e-3 of a core for each
listener, and 1.8e-4 on every core for each player of the crowd. `GetCheerCapacity` fills that to 75%, and bounds both capacities.

**Cost.** A new mixer of 16 threads admits 2,912 instead of 6,400, and a slow host 30% fewer. Stored capacities stay. The load test
still sets a capacity for all players unless `--capacity` is given. The formula rests on two runs, and no real run of 16 threads has
checked it. The simulated plaza of 4,000 has no violation even at 6,400, because the cost model does not charge the buffering.

**Tests.** `OverloadTest.SlowHostAdmitsOnlyTheCheerThatFits` is the former expected failure, which lost 16.8%. `OverloadTest.SlowMixerRefusesFarVoicesInsteadOfLosingFrames`
now has a crowd with far voices; that case passed before too.

## The default of 2,912 for 16 threads was too high

One valid run each of `plaza` with 4,000 Opus players, seed 850001, on one mixer of 16 threads. Builds and tests shared the 32 cores at times.

| `--capacity` | Joins refused (%) | Frames refused (%) | Lost (%) | Violations |
|---|---|---|---|---|
| 2,912 | 27 | 62 | 4.4 | `pair_gap`, `excess_loss` |
| 2,300 | 43 | 17 | 0.003 | `covered_share`, not traced |
| 2,000 | 50 | 14 | 4.4 | Those three, and five gaps. The steal time was 1.7% |

The results were not monotonic because [single cores collapsed](lagging-core-collapse.md). That file also has the present formula.

## Open: overload-5, K51, K49 across mixers, K83, C1, C2

Mixers that lose CPU time after admitting a crowd still lose near voices. `CheerKnownIssueTest.ProtectedVoicesOutlastALossOfCpuTime` shows it.
Valid real runs of 220 to 300 players on those two cores also have gaps over 2 s, `old_frame` and `wrong_estimate`.

| Attempt | Result |
|---|---|
| Below half speed, skip from a lag of 40 ms and hold the lowest limit, because lagging mixes were encoded and then withheld | Simulated at 15% of the CPU time: 19% delivered instead of 26. At 8%: 150 gaps instead of 47. Rejected |
| An overloaded mixer tells its standbys' clients that it is full | With the first, 14 failovers instead of 52, and 218 instead of 228, with no more delivered. Rejected |
| [Stamp packets when they leave](send-time-stamps.md) | Kept, except for emissions |

One real run with all three delivered 48% against 25%, with one gap. Its repetition delivered 22%: the host's speed varies more than the effect.

The script's case on the same five cores, once each (measured): 0.2.0 delivered 12%, and this version 4%, in a run that was invalid. An earlier run gave 1%.
The logged polls lasted over 20 ms, so the likely cause is that [stale voices are withheld](late-mixes.md). That was not isolated.
