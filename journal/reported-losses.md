# Losses with a notice (K55, K57, K58, K59, K61)

**Found by** model-run sweeps and checks. All figures are simulated. No product code changed; the tests are in `tests/system/transition_loss_test.cc`,
and those of open bugs are expected to fail.

| Bug | State and cause | Test |
|---|---|---|
| K55 | Not reproduced, and its cause remains unknown. Its seeds belong to an independent check, whose runs were not repeated. A speaker's handover lost no frame in 32 scripts: four isolated mixers, at eight times from 0 to 400 ms | `SpeakersHandoverLosesNoFrame` passes |
| K57, C 120002746 | Open, traced. The speaker is 331 ms from a throttled mixer, whose confirmations of the stale position then come over 20 ms apart. Playing those frames would risk the voice of a player who has teleported | `BundledPacketsOnALongRouteLoseNoFrame` |
| K57, C 120000196 | Traced: the documented limit. The position is 420 ms old at 31 m, so the range has shrunk below that distance | |
| K58 | Open. The successor's frames have waited for the saved delay and the release, which exceeds the backlog of 420 ms. A longer backlog would break the 500 ms limit. Catching up removes the saved time from the speech in any case | `HandoverToAMuchShorterRouteLosesNoFrame` |
| K59 | Open. Its three seeds no longer have a `pair_gap`, but the script loses over 2 s. Each failover needs a round trip and the rest of a lease, which keeps the emitters apart | `TwoDistantFailoversLoseAtMostTwoSeconds` |
| K61 | Open. Frames are repeated only after a loss, so the first loss costs a frame. Repeats before any loss were withdrawn in [uplink copies](uplink-copies.md), and not tried again. Its other cases were not examined | `FirstLossOfAnUplinkLosesNoFrame` |

C 73001538, with 30 lost frames, looked like K58 with a release that took 800 ms. The trace showed a failover from a slow holder instead. That skips all
frames captured before the last mix, and 366 ms of them were still on their way to that holder.

A tester suspected that `StreamArbiter` drops the first 400 ms of speech after a quick reconnect. That time ends before the new login is connected,
and all later speech is heard: `SpeechAfterAQuickReconnectIsHeardFromTheConnection` passes without a change.
