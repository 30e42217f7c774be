# The load generator's cost in a crowd

Bots wait for memory more than they compute. Simulated `plaza` with 800 players, all checked, for 12 s at one site,
in seconds of CPU time, one run each:

| Part | Before | After | Change |
|---|---|---|---|
| Finding and updating pairs | 13.2 | About 5 | Pairs are contiguous and prefetched |
| Locating speakers | 4.2 | Under 0.3 | Each pair caches its speaker's current leg |
| Reading manifests | 5.2 | 3.8 | The list is reserved, and the decoder inlined |
| The client's speaker table | 2.7 | About 1 | Open addressing instead of `std::unordered_map` |
| Whole run | 63 | 43 | |

Rejected: prefetching each client and its links at the start of its step. In `world` with 3,000 players it saved
about 3% of the run's time, and needed a function in the client only for bots. Huge pages changed less than the noise.

A manifest takes a packet for every 75 voices. Up to 2,000 players every listener is checked, so manifests remain
the largest cost of a plaza of that size, for mixers and bots.
