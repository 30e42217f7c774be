# Echo cancellation

**Problem.** Four players on loudspeakers howl: each microphone returns the mix to the three others. Speex's canceller,
which the client already links, falls from 38 to 8 dB with 100 ppm between the two devices' clocks. So this uses WebRTC's
(Debian's 0.3), on the network thread, because it locks and allocates. The audio threads only fill a queue of 10 ms chunks.

The chunks carry the time of their pull. Each microphone chunk is preceded by the reference up to its capture time, so the
interleaving does not depend on the block sizes. Feeding whatever had arrived was not tried.

## What was tried

Simulated: the real client and mixers in virtual time, a room of 7 taps with an echo at -6 dB, 100 ppm, recorded words.
Attenuation in dB at the far listener, from 8 to 16 s after the start, by the devices' delay.

| Variant | 8 ms | 60 ms | 90 ms, 44.1 and 22.05 kHz | 110 ms, blocks of 4,096 | 200 ms |
|---|---|---|---|---|---|
| First attempt, all stages | 11 | 6 | -7 | -6 | -10 |
| Its echo stage alone | 18 | 35 | 6 | 5 | 1 |
| Options in effect, echo stage alone | 33 | 49 | 41 | 43 | 10 |
| The same without the extended filter | 24 | 13 | 6 | 6 | 1 |
| All stages, the library's default gain target | 27 | 61 | 36 | 39 | 4 |
| All stages, a target of -9 dBFS (chosen) | 33 | 69 | 42 | 49 | 10 |

- **The options were silently ignored.** Switching them changed no figure, which gave it away. `webrtc::Config` keys an option by
  the address of a static variable in a template. With hidden visibility our copy differed from the library's. The version
  script of the shared library would have hidden it again, while all statically linked tests passed, so a test reads its symbols.
- **The delay search starts after 15 s.** With it, 200 ms then gives 36 to 63 dB, and 300 ms is found too. Without it they stay
  at -9 and 1 dB. It costs the 8 ms case: 33 dB for the first 48 s, instead of about 60 from 16 s on.
- **Drift shows in bursts.** Five successive periods at 60 ms gave 69, 46, 39, 64 and 38 dB. The default gain target made the worst 32.
- **Suppression level.** Moderate gave 14 to 56 dB and low 8 to 42, against 28 to 61 for high. Speech during an echo lost 2.8, 2.1 and 3.8 dB.
- **The canceller has no delay until its first reference.** A game that never pulls would have had its capture times wrong by 7 ms, and
  with them push-to-talk. One silent chunk starts it. That needs an explicit `Initialize`, because the first frame otherwise resets it.

The playground leaves this to the browser, whose `getUserMedia` applies the same stages with the true output as the reference.
No real room has been measured.
