# Stored capacities follow the default

**Problem.** `cluster init` turned the default capacity into a number, which the map then kept through every upgrade.

| Option (reasoned) | Verdict |
|---|---|
| Store 0 for the default | Every reader of `Member::capacity` would need the mixer's thread count |
| Replace old numbers while decoding | Stored deltas name the digest of their base, which would change |
| Store the source, and let the leader commit the number | Chosen. Mixers report their threads, so a resized host gets its capacity too |

Earlier releases stored no source. Their number counts as a default if one of their three formulas gives it for that mixer's threads.
An operator who typed exactly that number must type it again. Tests: `DefaultCapacityTest.*`.
