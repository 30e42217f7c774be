# Who reports pairs that are over budget

| Option | Verdict |
|---|---|
| The mixer, from the client's reported playout delay | Not built. It needs state for each pair (millions in a cheer), misses playout peaks, and loses unsent notices when it dies |
| The client, from each frame's age in the mix and its own play time | Chosen. The mixer keeps nothing; 0.1-0.2% of reports are false (simulated `world`) |

Above 32 voices a mix names a rotating subset. That hid delay peaks of two or three frames, which are the
p99 of a short pair, so the client applies each change of its playout delay to the speakers not named.

The cause `physics` needs the pair's best route. Frames carry the speaker's best delay to each site, and the
listener's mixer adds the listener's. With current delays, a failed mixer or link looked like an infinitely
long route: 54 of 1,500 random fault schedules blamed physics for a short one. Keeping the last measured delay
between sites was not enough, because clients withdraw a site too. All three legs now use their lowest delay of
the last 30-60 s.
