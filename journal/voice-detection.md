# Voice detection

## Problem

The first detector compared the level with a noise floor. It sent fans and typing almost all the time,
and a held note became its own noise floor after 3 s. It must not look ahead: see the rejected pre-roll
in [client-audio-path.md](client-audio-path.md).

## Options

Simulated with the signals of `tests/sound/sound_sources.h`, 20 s each. Speech is eight recorded speakers
of `ktuberling-data`; notes, fans and typing are synthetic, so real keyboards are untested. Each cell is
the percentage of frames sent. For speech and notes, only frames within 10 dB of the mean level count.
The libraries ran in a throw-away program, with no hangover beyond their own.

| Signal | **Chosen** | Level only | speexdsp 1.2.1 | WebRTC 0.3, moderate | WebRTC, strictest | Opus 1.3.1 DTX |
|---|---|---|---|---|---|---|
| Speech at -26 dBFS | 99.7 | 100 | 100 | 99.8 | 92.5 | 99.5 |
| Speech at -50 | 97.3 | 97.5 | 99.9 | 92.3 | 10.2 | 98.9 |
| Speech at -45, fan at -50 | 98.9 | 99.9 | 99.8 | 96.7 | 52.5 | 100 |
| Speech at -40, wide noise at -46 | 81.7 | 90.4 | 100 | 79.6 | 64.5 | 100 |
| Notes of 7 s at -30 | 100 | 52.4 | 59.1 | 86.3 | 86.2 | 100 |
| Notes at -45 | 100 | 39.4 | 57.5 | 29.8 | 0 | 100 |
| Four fans at -50 | 0 | 16-100 | 14-100 | 15-27 | 0-0.4 | 99.9 |
| Four fans at -35 | 0.8-2 | 16-100 | 20-100 | 14-33 | 12-24 | 99.9 |
| Four keyboards | 2 | 95 | 96 | 93-96 | 43-78 | 99.9 |

No library rejects typing, and only one that sends everything keeps a note. So the detector stays ours.

## Design

- Fourth-order high-pass filters replace first-order ones. A fan's rumble leaked through those, and its
  5 ms peaks exceed its 20 ms minima by more than the margin.
- Voice is confirmed by three frames that do not decay, if the last two are periodic, or else by six.
- A note does not raise the noise floor for 15 s.
- Confirmation takes 60 to 120 ms, so 400 ms of unconfirmed sound may pass between two utterances.

## What failed, and what it costs

Accepting one periodic frame instead of two gained 0.3 points of speech during typing, and sent 12% of
the most resonant keyboard. Lowering the periodicity to 0.6 and the six frames to five sent 17%.

The means hide the worst speaker, whose isolated Danish words start softly: 87% beside the fan, and 63%
during typing, which has used up the budget before each word.

## Soft speech during typing (K71): fixed

**Cause.** A frame counts as sustained only within 4 dB of the recent peak. Keystrokes keep that peak far above speech at -45 dBFS,
so such speech was rarely confirmed. The budget, which had been blamed, only explains the loss before a confirmation.

**Fix.** A frame is also voice if it is periodic, and a band's level has held within 3 dB for 25 ms, at least 10 dB below that peak.
A keystroke only decays. Percentages of frames sent, simulated with the detector alone:

| Rule | Soft speech | Worst speaker | Typing, decay up to 20 ms | Of 30 ms | Typing in the worst synthetic room |
|---|---|---|---|---|---|
| Before | 71 | 22 | 0.4 | 2 | 1 |
| A level within 2 dB | 96 | 72 | 3 | 68 | Not run |
| The same, 10 dB below the peak | 95 | 65 | 0.4 | 5 | 98 |
| The same, periodicity over 0.85 | 92 | 54 | 0.4 | 2 | 12 |
| Below the peak, periodicity over 0.88, any level | 93 | 62 | 36 | 89 | 1 |
| **Chosen:** within 3 dB, below the peak, over 0.88 | 91 | 51 | 0.4 | 3 | 1 |

The third rule nearly went in, but a room's reverberation is a steady level too.
The thresholds were chosen on these same signals, with none held out. The Danish speaker still loses half at that level.

**Tests.** `VoiceActivityTest.PassesSoftSpeechDuringTyping` and `RejectsTypingInReverberantRoom`.
