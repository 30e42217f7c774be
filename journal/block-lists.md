# Long block lists

The 33rd block failed, and a platform's list may hold 1,000. Each frame carried its speaker's list at 8 bytes an entry,
so 1,000 entries would be 8 KB on a frame of about 150 bytes. Only the last option was built; the others were rejected
by reasoning.

| Option | Verdict |
|---|---|
| A Bloom filter in each frame | Over 1 KB, and its false positives silence players whom nobody blocked |
| Only the blocked players who are online | Fails open while a login is not yet known |
| Blocks in the map | Every block becomes an etcd write, and needs a quorum |
| The receiver requests an unknown digest | Loses a round trip of speech at each first contact |
| Short lists inline, long ones whole after each change | Two mechanisms. Its rate limit silences a game that adds one block in each of its frames |
| A digest in the frame. The list goes reliably ahead of the first frame, then its differences | Chosen |

A frame whose list is unknown waits for up to 200 ms and is then dropped for all listeners. So a lost list packet may
cost others the start of one spurt, and never lets a blocked player hear.

Mixing had two further costs: the SIMD pass compared each column with each of the listener's entries, and every frame of
a speaker with any block left that pass. A bit filter now answers both lookups, and a frame leaves the pass only if it
blocks a listener of the batch. The CPU time was not measured.

In simulation (`system_test --gtest_filter='BlockListTest.*'`), a join with 2,000 blocks connects within 20 ms of one
without. The client uploads up to 12 bytes a block to each attachment. Such a backlog is repeated only after a round
trip, because the usual 80 ms would make a distant client send several copies.
