# Probes without the control, and flat tables

**Problem.** With 200,000 players, Hellos saturated the control of 20 mixers, and [two sites were stuck](time-at-full-size.md). Each probe was opened, looked up in two B-trees and three hash
tables, sealed and sent under the control's lock. A first budget ended the collapse, but could not tell a probe from a failover.

## What a probe is for

It measures a delay, tells the mixer of a login and a token, and learns of refusals. Only a client's first probe of a mixer brings news, and only one kind must wait for an eviction.
So the client names the kind, in the clear, and authenticated.

| Kind | Answered by | The control gets |
|---|---|---|
| Delay probe, search probe | The core, from its view | Nothing |
| Login probe: the first to a mixer in a join | The core | The opened login, afterwards |
| Eviction probe, attach request, failover | The control | The datagram |

A core passes a probe on if the player has a ban or a kick, if the ticket has expired, and while the mixer drains or may be isolated. The last case keeps the old rule that any
packet across a partition ends the older login. Search probes, eviction probes and failovers have a second budget. A flood can claim any kind, and gains no more than before.

| Option | Why not |
|---|---|
| A cache of session keys on each core | A mixer is probed by about 20,000 clients, each every 11 to 22 s, so the cache would be cold |
| Probes without encryption | Replies select the transport, and forged ones took clients off TLS |
| Steering probes to every core | Unused cores sleep and have no view. At an estimated 10 us each, the 16,000 probes a second of a full-size join take a sixth of the first core, and none of the lock |
| Dropping late probes | A client repeats each up to 12 times, and then withdraws the site's delay, which causes handovers |

The three key derivations of a probe remain. They no longer hold the lock.

**Cost.** A client whose wall clock was set back learns of the winning start with its attach request, one round trip later. Later probes no longer refresh a login on mixers that
the player is not attached to. That also ends an amplifier: a restarted mixer announced every player who probed it to the homes.

## Tables

In a saturated run of 12,000 (measured), `KickTracker::ObserveToken` took 0.69% of the mixers' time, `StateTable::MergeInMemory` 0.49% and `FindNewestLogin` 0.38%, all in cache misses.
`ExpiringMap` was a B-tree, so that it never rehashed, and each insertion searched it twice more to expire entries. It now has 128 hash shards. A hash table's order differs between runs,
so whatever is iterated has an ordered index: the tokens of the last 10 s, and the players with an update. A new peer session no longer walks all tokens.

## Checks

On 100 unused seeds each from 5510001 (simulated), `--random-faults` fails in none before or after, and `--random-conditions` in the same two, in the same way.
`ProbeTest` sends each kind while the control is locked.

With 200,000 players on real hosts (measured once, invalid, with other changes too), no site was stuck, and `KickTracker` was not among the first 60 classes of the profile.
`StateTable` took 0.4% of the first core. A few starved hosts refused joins, which the checker took for refusals without load, because it does not count steal time.

## Two untraced seeds

**93200042.** An idle mixer's referral to the owner was a refusal for load on the wire. It is now no refusal, and the seed passes.

**880021** needs the measured latency matrix, and no longer fails. The checker judges only 3.5 s of listener time in that run, in slivers between faults. Listener 1 has one of 77 ms,
and any notice that touches it exceeds 2%. We did not find which notice had done so.
