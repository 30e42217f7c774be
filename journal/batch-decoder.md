# Decoding voices in batches

## Problem

libopus took 43% of the mixers' time in `world`. With one engine for each core, a cheer of 2,800 speakers would also be decoded
16 times: at 30 µs a frame, 4.2 s of work per second on every core.

Times are from virtual Zen 5 cores whose speed varied twofold with the host's load, so compare only figures in one row or table.
The speech is 160 s of `ktuberling-data` from eight speakers, and libopus is 1.3.1.

## Which packets to accept

The pitch post-filter needs 4 KiB of history and a gather for each sample. Prediction of energies makes a decoder that starts in
mid-speech wrong for several frames, so the mixer used to decode six earlier frames first.

| Client's settings, 32 kbit/s | Segmental SNR | Envelope correlation | Level error | Level error at 2% loss, unconcealed |
|---|---|---|---|---|
| Complexity 5, as before | 12.83 dB | 0.9848 | 0.39 dB | 0.69 dB |
| Complexity 4: no prefilter | 12.04 dB | 0.9852 | 0.39 dB | 0.66 dB |
| **Prediction disabled** | 11.95 dB | 0.9841 | 0.39 dB | 0.59 dB |
| The same at complexity 1 | 11.90 dB | 0.9842 | 0.40 dB | 0.59 dB |
| The same at 34 kbit/s | 12.20 dB | 0.9860 | 0.37 dB | 0.57 dB |

The first plan was complexity 4. The current source of libopus shows that it is not enough: there the prefilter follows pure tones at
any complexity. Disabling prediction turns it off explicitly, costs only 0.1 dB more, and removes the priming. The whole cost is
0.9 dB of SNR, with the envelope and level measures all but unchanged. No listening test was run, and no other libopus version.

The decoder rejects predicted frames instead of decoding them at a wrong level. Its state is 452 bytes: the MDCT's overlap,
the de-emphasis, the noise seed, and two frames of energies for the anti-collapse noise.

## Keeping lanes together

| Lanes differ in | Solution |
|---|---|
| Where a band splits | One traversal of the union of all trees, under masks |
| Which half is coded first | The tree is in coding order, and a masked swap restores the order of the bins |
| The bins that a band folds | One masked copy for each distinct start, and none if no lane needs noise |
| Time-frequency resolution | Four masked Haar stages, which commute, and at most four masked permutations |
| Long or short blocks | Both transforms if any lane is a transient |

At 24 kHz, the two highest bands are parsed but not synthesized. Their noise generator jumps ahead, so the samples still match.

The first version disagreed with libopus on 11 of 200 synthetic frames. An angle with 256 steps has 257 values, so its uniform code
ends in a raw bit. The fuzzer's first runs found nothing else.

| Change, by itself | Result for a frame at 24 kHz |
|---|---|
| First version | 4.5 µs in a batch of 16, against 32 for libopus |
| Keep the rotation's running value in a register | Within the noise; kept |
| Lower the codeword search's bound as pulses are consumed | Within the noise; dropped |
| Two dependency chains in that search | Within the noise; kept |
| Select, de-emphasize and transpose in one pass, with one buffer less | Best of five runs from 3.19 to 2.85 µs |
| The AVX2 kernel for at most 8 frames | One frame from 36 to 32 µs; eight from 7.6 to 6.8 µs each |
| Prefetch the output and the states in a crowd | 5.84 and 5.83 µs; dropped |

A full batch is 6.8 to 7.1 times as fast as libopus at 24 kHz, and 5.7 to 6.0 times at 48 kHz. At 24 kHz, AVX2 alone reaches 5.0 times,
and the portable target about 2.3. The time goes to codewords (18%), parsing partitions (15%), spreading (14%) and transforms (19%).
The first three are serial within a lane and run once for each depth at which any lane has a leaf, which is the remaining headroom.

## Small batches

A batch of one costs as much as libopus. In a simulated `world` with 250 players on each mixer, a batch has 2.3 frames that are due,
and buffered frames raise it to 9.2. Most of the due frames continue a talk spurt and arrived after the previous batch, so
fewer batches would need more delay. Only the direct successor of a frame that was heard is decoded early.

## Sharing between cores

The first design copied each frame from a shared table into each core's own ring. In a cheer that is 16 x 2,800 rings of 18 KiB, and
no cache holds the copies that the kernel reads. Frames are now immutable and reference-counted, with their 16-bit copy: about 32 KiB
for each speaker in the whole mixer, and eight pointers on each core.

With 2,800 speakers in eight slots and six threads that start each slot together, in five alternating runs:

| Variant | Decodes of each frame | µs for each frame on each core |
|---|---|---|
| One thread alone | 1 | 5.8 |
| **Claims in list order** | 1.05-1.06 | 1.44-1.59 |
| Each core starts elsewhere in the list | 1.09-1.13 | 1.30-1.55 |
| The same, with the entries prefetched | 1.08-1.11 | 1.33-1.50 |

Cores in lockstep were expected to contend for every entry, but a core that finds one locked skips it, which separates them.
Commit 9ddf7b9 has the last variant. About 0.5 µs of each frame on each core is not decoding; the profile points at the entry's lock and
the reference count. Sixteen threads were not measured.

## The long fuzzing run

`voice_decoder_fuzzer` of e6e22a9 ran for 1,861 s on one core from an empty corpus, under ASan and UBSan: 263,869 inputs,
1,530 covered edges, and no finding. The log of an earlier run of that length was lost unread with its host.
