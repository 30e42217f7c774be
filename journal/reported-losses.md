# Losses with a notice (K55, K57, K58, K59, K61)

**Found by** model-run sweeps and checks. All figures are simulated. The tests are in `tests/system/transition_loss_test.cc`,
and those of open bugs are expected to fail.

| Bug | State and cause | Test |
|---|---|---|
| K55 | Not reproduced, and its cause remains unknown. Its seeds belong to an independent check, whose runs were not repeated. A speaker's handover lost no frame in 32 scripts: four isolated mixers, at eight times from 0 to 400 ms | `SpeakersHandoverLosesNoFrame` passes |
| K57, C 120002746 | Open, traced. The speaker is 331 ms from a throttled mixer, whose confirmations of the stale position then come over 20 ms apart. Playing those frames would risk the voice of a player who has teleported | `BundledPacketsOnALongRouteLoseNoFrame` |
| K57, C 120000196 | Traced: the documented limit. The position is 420 ms old at 31 m, so the range has shrunk below that distance | |
| K58 | Open. The successor's frames have waited for the saved delay and the release, which exceeds the backlog of 420 ms. A longer backlog would break the 500 ms limit. Catching up removes the saved time from the speech in any case | `HandoverToAMuchShorterRouteLosesNoFrame` |
| K59 | Open. Its three seeds no longer have a `pair_gap`, but the script loses over 2 s. Each failover needs a round trip and the rest of a lease, which keeps the emitters apart | `TwoDistantFailoversLoseAtMostTwoSeconds` |
| K61 | Fixed for single losses, see below. Its other cases were not examined | `FirstLossOfAnUplinkLosesNoFrame` passes |

C 73001538, with 30 lost frames, looked like K58 with a release that took 800 ms. The trace showed a failover from a slow holder instead. That skips all
frames captured before the last mix, and 366 ms of them were still on their way to that holder.

A tester suspected that `StreamArbiter` drops the first 400 ms of speech after a quick reconnect. That time ends before the new login is connected,
and all later speech is heard: `SpeechAfterAQuickReconnectIsHeardFromTheConnection` passes without a change.

## K61: a link's first loss (fixed)

Frames were [repeated](uplink-copies.md) only after a loss, so the first one cost a frame. A voice packet now also carries the previous frame, until that is echoed.
An experiment that sent it as an extra packet delivered 100% of the required frames in `world`, `wifi` and `city-loss` (300 players, seed 7), instead of 99.979 to 99.998%.
The earlier guess that the late frame would cause misses was wrong: they did not rise.

**Cost.** A speaker's uplink carries 32 kbit/s more (calculated), except to a backlogged mixer or on a saturated network. A recovered frame is 20 ms late, so in that
experiment glitches rose from 0.73 to 1.04 a minute in `world`. Two consecutive losses, or one between mixers, still cost a frame: `OnlyARefusalOmitsFrames`.

The first version let a lost frame from before an unblock reach the unblocked player: `LostFrameOfABlockIsNotRepeatedAfterTheUnblock`.

## Failed attempts

- **K58.** A backlog of 600 ms, with mixers' and clients' deadlines 180 ms later, played every frame of the script. It also played speech over 500 ms late,
  and failed three tests of `HeldPacketsTest`. Deadlines that apply only after a handover were not built: the client would still cut the saved 380 ms out of the speech.
- **K59.** Short leases for a client that is far from every mixer changed nothing: 134 frames were lost with and without them.
