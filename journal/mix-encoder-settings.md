# Default encoder settings for mixes

## Problem

Encoding is most of a mixer's work, so the default must be the cheapest setting that loses nothing
meaningful on speech against the reference: complexity 4 at 99 kbit/s, fullband, which is the default
of Janus AudioBridge.

## Margin, fixed before the first measurement

Each decoded mix is compared with the unencoded fullband mix, in third-octave bands and 20 ms frames,
for 1, 5 and 40 voices. A setting has equal quality if, for every voice count:

| Measure | Bands | Margin against the reference |
|---|---|---|
| Envelope correlation over 400 ms, as in STOI | 160 Hz to 8 kHz | At most 0.01 lower |
| Mean level error, weighted by loudness, capped at 20 dB | 160 Hz to 16 kHz | At most 0.5 dB higher |
| Mean error of the level difference between the ears, same weights | 160 Hz to 8 kHz | At most 0.5 dB higher |

0.5 dB is about half of a just noticeable difference. The level error includes the bands that a
super-wideband mix discards, so that setting can fail.
