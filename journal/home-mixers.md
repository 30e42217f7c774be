# One home mixer in each site

## Problem

Each attachment asked every mixer for its player's `StateRecord`s. That channel had 68% of the reliable messages with 48 mixers (simulated), and a
storm of failovers multiplied it. Both candidates of a join announced the login to every mixer, each probed mixer passed it to its site, and each holder repeated it every 40 s.

The answers served three purposes. Signed updates were already on every mixer, and stay so: they are rare, and must outlast any disk but one. That left the position bound and the newest login.

## Options

Entries are list items in batched messages, calculated for 12 sites. Only the last design was built.

| Design | A standby | Steady, for each player | Why not |
|---|---|---|---|
| Ask and tell every mixer | 119 or 599 | 3 or 15 a second | The problem |
| The holder pushes to the attachments that it planned | 1 | None | A modified client attaches anywhere, and a failover may follow no plan. The holder may be dead |
| Three homes in the world | 6 | 0.7 a second | The answer takes up to 300 ms. Either each unplanned failover waits for it, or an old login is heard meanwhile |
| Homes that only point to the mixers with records | About 30 | 0.3 a second | Two more hops, and the record dies with its mixer |
| **One home in each site** | 2, or 4 if that home has no position | 2.7 a second, or more for a speaker's second uplinks | Chosen |

The answer comes from inside the site, so an attachment can wait for it during its own handshake. That is stricter than before, when voice did not wait for the bound.
An eviction takes the same path as before and one hop inside the site. With one mixer in each site, the design is the old one without the queries.

The cost is the steady push of positions, which is about as many entries as the old repeated logins at 120 mixers, and larger ones (about 100 bytes, calculated). It leaves in two messages a second for each peer.
A compact record without the signed state would halve it; that was not built.

| Entries for one join with three attachments (calculated) | 120 mixers | 600 mixers |
|---|---|---|
| Before: announcements, probes passed on, queries | 238 + 216 + 357 | 1,198 + 1,176 + 1,797 |
| After: announcements, confirmations, probes passed on, lookups, first position | 24 + 24 + 12 + 12 + 12 | The same |

Larger clusters batch worse, so the messages that carry those entries still grow toward that count. A new tile's presence and the list of reserve mixers also still grow.
So does a login that replaces one of the last two minutes: its homes tell their whole sites, whose mixers may hold frames of the old one.

## Rule 12 without a broadcast

A join may skip the wait for an extended lease only if no older login can emit. The transport's acknowledgement no longer shows that, because the home is not the holder. So a home confirms a join itself, once
each mixer that registered an older login has confirmed the eviction. The lease rules and their model are unchanged.

A home's registrations may be incomplete after its restart or a change of members. A timer was rejected on paper: a mixer can lack the newest map for any time.
Instead, each mixer sends every peer the digest of its home table after it has registered again, on the same ordered channel. A home confirms only while all digests agree.

One case rests on time: an attachment carries voice after 500 ms without an answer. For two emitters, its registration must then stay undelivered for over a second more, while heartbeats pass in both directions.

## Results

| Simulated | Before | After |
|---|---|---|
| Reliable messages for a standby or a silent second uplink, with 6 and 36 mixers (`AttachmentCostTest`; with the removal of dormant subscriptions) | At least 5 and 35 (calculated) | 3 and 4 |
| `stampede`, 2,000 players, 120 mixers, seed 902: packets between servers in the busiest second | 390,000 | 354,000 |
| Mbit/s between sites in that run | 334 | 294 |
| Join p99 in that run, ms | 1,059 | 1,059 |

The last three rows compare 16bf4657 with a version that also had the new overload controller and speaker shards, and still had dormant subscriptions. Packets hardly fell: they were already paced
and shared, and 8 joins for each mixer fill no batch. The gain is in entries, and shows only at a full-size join rate, which was not run.

On 60 seeds of `--random-faults` with 15 mixers, neither version had a violation. With `--random-conditions`, the old one failed 2 and ebf00d34 failed 3, of the same two kinds. Its two new seeds are joins at over 600 ms of round trip,
which pass with the homes alone. `HomeTest` fails if the forwarding, the wait for the answer, the second lookup or the new registration is removed.

## Wrong guesses

- A home that could not yet confirm dropped the join. The first joins of a new cluster then took 354 ms longer. It now keeps them until they expire.
- Four tests failed that had nothing to do with logins. Two of them also failed on the older code at other start offsets. `HearsEachSpurtOfACompanionInItsOwnSite` failed at 5 of 13:
  at 900 m/s, a listener's pose is 36 m old between keepalives. Such a listener now sends one in each frame interval (13 of 13 pass). `JitterOnALongRouteLosesNoFrame` failed at 4 of 16, through a known issue.

The tests of [state records](state-records.md), [durable updates](durable-updates.md) and [returning logins](returning-old-login.md) are unchanged. `HomeTest` repeats their triggers on mixers that are no home.
