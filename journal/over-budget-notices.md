# Who reports pairs that are over budget

| Option | Verdict |
|---|---|
| The mixer, from the client's reported playout delay | Not built. It needs state for each pair (millions in a cheer), misses playout peaks, and loses unsent notices when it dies |
| The client, from each frame's age in the mix and its own play time | Chosen. Outside crowds the mixer keeps nothing; 0.1-0.2% of reports are false (simulated `world`) |

Above 32 voices a mix names a rotating subset. That hid delay peaks of two or three frames, which are the
p99 of a short pair, so the client applies each change of its playout delay to the speakers not named.

That still missed peaks in a speaker's age, even with late speakers first among the 32. The mixer now keeps,
for a listener in a crowd, the age that it last sent for each speaker: 4 bytes for each pair, or 22-45 MB for 2,000
listeners and 2,800 speakers (computed, with vector growth). A frame whose age differs is summarized, whatever the
cause: jitter, a new phase or mix length, a handover, or the end of a refusal. A mix holds 650 bytes of summaries,
which is about 105 with short player IDs and 46 with the longest. The rest follow in the next mixes, so a brief peak
of more speakers than that, or in a lost packet, can still be missed. Further packets were not built.

Unreported pairs, from `localemix-loadtest --simulate --scenario plaza --seconds 20 --settle-seconds 4 --latency MATRIX`:

| Options | Before | After |
|---|---|---|
| `--players 500 --cost-scale 0` | 0 | 0 |
| `--players 500 --threads-per-mixer 1 --cost-scale 2` | 10 | 0 |
| `--players 250 --threads-per-mixer 1 --cost-scale 5` | 1 | 0 |
| `--players 500 --threads-per-mixer 1 --sites Frankfurt --mixers-per-site 2 --capacity 650` | 1 | 0 |
| `--players 400 --threads-per-mixer 1 --cost-scale 3 --seed 6` | 9 | 0 |
| `--players 1000 --threads-per-mixer 2 --seed 2` | Not run | 0 |
| `--players 2000 --threads-per-mixer 6 --seed 3` | Not run | **28** |

The cause of those 28 is not confirmed. One guess was that the client misses playout peaks of new speakers whose
summary is deferred. Applying the peaks to them retroactively left all 28, and was dropped. The remaining guess:
summarizing 1,000 voices takes ten mixes, and a speaker who stops or is refused meanwhile is never summarized.

In three concurrent pairs of runs on a busy host, a mix of 1,615 voices took 307, 207 and 182 µs, against 289, 185 and
190 before, and a listener 202 KiB against 187
(`mixing_benchmark engine --groups 1 --group-size 4000 --side 70 --mixers 4 --talkers 2800 --seconds 1`).

The cause `physics` needs the pair's best route. Frames carry the speaker's best delay to each site, and the
listener's mixer adds the listener's. With current delays, a failed mixer or link looked like an infinitely
long route: 54 of 1,500 random fault schedules blamed physics for a short one. Keeping the last measured delay
between sites was not enough, because clients withdraw a site too. All three legs now use their lowest delay of
the last 30-60 s.

## Reliable updates replace the summaries

A bounded, unreliable list cannot be exact. The mixer now sends every change of a speaker's age, and every start
and end, on the control channel. `CrowdUpdateTest` expands the updates, and finds exactly the manifest's frames.

| Simulated `plaza --cost-scale 0` | Unreported pairs | False reports (%) |
|---|---|---|
| 2,100 players, 12 sites, 20 s: summaries | 1 | 0.46 |
| The same: updates | 0 | 0.11 |
| 4,000 players, one site, 12 s | 0 | 0.04 |
| 10,000 players, two sites, 12 s | 0 | 0.10 |

Plazas of 200 players with `--random-faults --access-loss 3`, or overloaded, then found three mistakes:

| Symptom | Cause | Fix |
|---|---|---|
| One late notice | A frame that started as mixes got shorter was described by its second segment | It is described by the first |
| 87 `late` notices for played frames | A dropped mix was reported 500 ms later, although its updates had not arrived | A mix names the last update that applies |
| 22 unreported pairs in 2 of 24 seeds | A lost update blocked the later ones, and the mixer failed before the retransmission | Each update rides on three mixes: none in 48 seeds |

The control channel also discarded segments that overtook another, so jitter stalled any burst of messages.
