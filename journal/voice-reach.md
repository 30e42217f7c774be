# Whispers, masks, loudness, filters and ear offsets

**Problem.** Games tried as a studio would had one range for everybody, a performer at 30 m was 31 dB below the neighbours, the dead could not talk
among themselves, and there were no walls or cameras. Players who use none of this may cost 2% more, and a listener who cannot hear a voice must learn nothing of it.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| How do range and mask travel? | A `VoiceReach` in each frame, run and mark, absent on the wire when it is the default | Inside the block list, which already goes everywhere: such frames pass the control, and a range would change the digest in each frame. Not built |
| Range in the vector pass | The difference from the world's range is added to the margins that each column has already, so that loop is unchanged | A scalar test, as for blocks: half of a plaza may be dead. Not built |
| Gains | A second instantiation of the panner, chosen for each block of 64 columns and each listener | A ratio folded into the volumes: one performer would make each listener fill and ramp all columns. Not built |
| Loudness | A signed reference distance | A gain factor, which would also overdrive the listeners next to the stage |
| The fade at the edge | By the avatar's distance | By the ears': a voice between camera and edge would leave the range with a click |
| Filter | Two one-pole sections after the panning, with a state for each part of 5 ms, because a mix can replace the end of its predecessor | An FIR filter needs more history than a frame keeps. A biquad has no setting that passes everything, so it would click when inserted |
| Signed format | A new part, used only if a role needs it. Unknown formats are refused | Skippable fields: an older mixer would skip a restriction |
| A mask of 0 in the C API | `has_masks`, and an error for masks without it | 0 as the default: a backend that computes "no group" would make the player audible |

The ear offset is in each uplink packet of a listener that has one, so it needs no state for a failover. A filter is a field of `SpeakerVolume`, and shares its coalescing.

## A change of range

A new talk spurt at each change keeps the accounting exact: lost frames have their spurt's range, and far listeners hear the usual tail.
But the mixer crossfades between spurts, so a range that followed a slider would be garbled for near listeners. Now only a step of over 5% starts a spurt.
Within a spurt, a packet does not repeat a predecessor with another range, and a lost frame is logged with the wider of its neighbours' ranges.

## Leaks beside the mix

Each test failed when its fix was removed again.

| Leak | Fix | Test |
|---|---|---|
| A microphone block arrives up to 1 s late, after the range has widened | `RangeHistory`: the shortest range at any possible capture time | `FarListenerHearsNoSampleThatWasCapturedDuringAWhisper` |
| One key ends the whisper and the transmission, so the trailing silent frame had the full range and named the speaker | A frame that ends a spurt keeps its predecessor's range | `KeyThatAlsoTransmitsNeverNamesTheSpeakerToAFarListener` |
| Hidden frames counted towards "crowded", which ends a listener's alignment and changes its delay | They are skipped | `HiddenVoiceTest` |
| Lost, discarded and offline speech caused `incomplete` in the world's range | Marks and outages have the mask and the range | `HiddenSpeechTest`, `SpectatorOutageTest` |

`Mix::max_wait` and the fade-in of a first mix came from the whole scene, and now come from the heard columns. I expected the same leak in crowds, but `SceneAges` already used the heard ones.

**Open.** A refusal's interval still comes from the whole scene (`HiddenVoiceKnownIssueTest`). A long outage is reported in the world's range: it ignores speech on purpose.

## What failed

The range was first an optional inside `UplinkVoice`, which cost one byte in every voice packet. `SlowAccessTest.RepeatsAfterALossCauseNoLongGap`, whose link
is at the minimum rate, then had a gap of 787 ms instead of under 500. As an optional field of `Uplink` it costs nothing, and that test passes. So that link has no spare byte.

The longest signed state grew from about 460 to 570 bytes. By arithmetic, that overflowed a distant join's padded Hello and a full `OutageReport`. Both now shrink with a long state.

## Random faults

`squads` with 60 players, simulated at 6b1cf64a with the seeds 733000 to 733099, in which the checker models ranges and masks by itself. With `--random-faults`, no seed fails.
With `--random-conditions`, 9 fail, none by `out_of_range`, `wrong_samples` or `disclosed_speaker`: three on channels, and six by gaps on slow links or the share of notices. The one that I traced, 733066,
has a pair without a whisper or a mask.

## Cost

Measured on a busy 32-core virtual machine, whose speed varied by 30% between alternating runs. So both builds ran at the same time on one core, and their CPU times are compared, for three seeds.

| Nobody uses a feature: 1ca5c940 against 904b2aee | More CPU time |
|---|---|
| `world`, simulated with Opus, 600 players, bots and checker included | 1.0, 0.1, 0.2% |
| `mixing_benchmark cheer`, AVX2 | 0.5, 0.9, 0.4% |
| The same with AVX-512 | 2.5, -0.1, 2.4% |

In those simulations, missed pairs, glitches and client egress are equal. The traffic between sites grows by 0.4%, a byte in each run of a watermark.
Three pairs of real-process runs with 1,500 players gave 2.8, -0.2 and 3.3% more for each player. They competed for cores, three of the six were invalid, and their datagrams differed by up to 5%, so they resolve no 2%.

| In use in that cheer (a temporary patch of the benchmark, two seeds) | Selection and mixing cost more by |
|---|---|
| 8 loud voices | 4, 0% |
| An ear offset for every listener | 4, 1% |
| 10% whisper | 5, 8% |
| Half have a speak mask | 9, 7% |
| 32 filters for every listener | 62, 74% |

The last row is the reason for the limit of 32.
