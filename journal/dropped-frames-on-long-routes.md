# Frames that arrived in time on long routes (open)

Model-run sweeps reported `arrived_in_time` in these seeds. In each, speech was withheld because it could have come from beyond the range.

| Seeds | Trace | Test |
|---|---|---|
| Conditions 840000205, 800002669 | The mixer mixed the frames. The listener, about 300 ms away, skipped 4 to 6 because its [teleport was unacknowledged](teleport-delays.md) | `TeleportOfADistantListenerWithinRangeLosesNoFrame` |
| Conditions 500000602 | A second uplink delivered a frame and then fell silent. The holder's copy, whose route was confirmed, came 4 ms after the mix | `PlaysTheFramesThatWaitDuringALossOnALongRoute` |
| Crowd 860000035 | Frames took the direct path, and confirmations only a relay that was 9 ms slower. Both then arrived together every 20 ms, and [lapsed](confirmation-lapses.md) by 0.1 ms | `SlowerRelayLetsNoConfirmationLapse` |

No fix was tried. A client cannot tell which voices of a mix are still in range. A longer validity of confirmations delays each lost teleport by as much.

**Wrong guess.** The first two looked like an overflow of `Mix::max_wait`, which the client itself sets to skip a mix.
