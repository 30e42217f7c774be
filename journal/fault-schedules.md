# Random fault schedules

The goal was no violation in 10,000 simulated schedules (the sweep of `docs/simulator.md`). It is not
met. No check, schedule or workload changed. Other changes landed between these runs too.

| Simulated runs | Before | After |
|---|---|---|
| Seeds 1-1,000 | 27 fail | 5 fail |
| Seeds 1-2,500 | | 9 fail |
| Seeds 2,501-3,500, which no fix had used, before the last two fixes | | 7 fail |
| 64 single faults: 12 sites, 200 players, kill, wipe, pause, isolate and delays of 60, 150 and 400 ms, `deadline` and `min-sum` | 5 fail after the first fixes | 0 fail |

## Causes and fixes

Counts are of seeds among 1-1,000, before and after. The fixes went in as batches, so the gain of each
is known only from the seed that it was traced in.

| Class | Cause | Fix |
|---|---|---|
| `incomplete_over_2s`, 11 to 1 | A successor reported its losses while another mixer held the lease (89, 799) | It reports on taking the lease, for the last 600 ms |
| | A resumed peer was declared failed from its newest packet on; a restarted one until its restart (76, 462) | Both count from the suspicion |
| | A late subscription was reported to every listener, and for all of a peer's pause (1262, 1940) | Only to the listeners concerned; a source that kept running reports the rest |
| | Heartbeats on a relay overtook voice on a delayed path, which looked like loss | The reorder timeout adds the slowest recent transit |
| | A teleport's 0.9 s and a crash's 0.9 s joined up | A teleport has two notices, with the 100 ms between them that nobody is owed. A join looks back two round trips less |
| `late_but_played`, 8 to 0 | Asymmetric relay paths shifted the clock offset, and so the notice, by 45 ms (368) | The direct path's offset stays in use for 30 s |
| | A delay ended while a new link was measuring its offset (51) | A step waits for a second exchange; a gap is dated from the frame before it |
| `physics`, 5 to 2 | A player joined while its nearest site did not answer probes (411) | Such a site gets the triangle inequality's lower bound |
| `gap_over_2s`, 2 to 0 | The client tried dead mixers one by one (813), or went back to the isolated one (1777) | Three at once, and the evacuated one last |
| `wrong_estimate`, 2 to 0 | A frame's age overflowed at 1.64 s (831) | It is dropped with a `late` notice |
| `after_teleport`, 1 to 0 | Frames of a closed login were mixed after the next login began elsewhere (719) | Closing publishes a teleport's marker |
| `unexplained_omission`, 0 to 2 | A slow failover outlasted the mixer's fixed look-back (1091) | The client, which knows the gap, reports it |
| | With 400 ms added, a successor took a lease that it could not keep alive | No handover above a round trip of 730 ms |

## What did not work

- I first blamed `physics` on frames sent before the client's first report. Closing that hole changed
  none of the five seeds.
- Reporting a resent subscription until its acknowledgement is exact, but at 400 ms of added delay it
  made 4 of 5 single-fault runs exceed 2 s. Reverted. So on a very lossy link, a resend that is itself
  lost can probably still drop frames without a notice (2700, which passed with it).
- Dating a link's loss from the voice before the revealing packet (for 3278), and publishing the
  departure from every ingress (for 3477), changed neither seed. Reverted.

## Open

| Seeds | Violation | What is known |
|---|---|---|
| 390, 422 | `unexplained_omission` | A link loses frames, and the holder dies 0.6 s later with the notice still pending. The failover notice looks back 400 ms; covering this needs about 800, and already 500 pushed other seeds over 2 s. Both seeds passed before these changes |
| 2700 | `unexplained_omission` | With 53% loss on a mixer's links, a subscription probably stays in retransmission after its notice ends |
| 510, 1446, 3487 | `incomplete_over_2s` | Notices of two or three faults within a second join up |
| 3278 | `incomplete_over_2s` | One notice spans a peer's whole pause, which began during an isolation |
| 2532 | `gap_over_2s` | Most sites are isolated or lossy at once, and clients fail over to isolated mixers |
| 3422 | `gap_over_2s` | A join meets three mixer faults and takes 2.15 s |
| 897, 920 | `physics` | A player joins while a delay is in force, so its lowest measurements probably include it |
| 3472 | `late_but_played` | One frame. Not traced |
| 3477 | `after_teleport` | A second login; the mix is 6 ms past the bound |
| 1507, 1522, 2344 | `incomplete_over_2s`, `after_teleport` | Not traced |
