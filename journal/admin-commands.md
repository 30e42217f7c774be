# Retries, restores and kicks

## A retried command

**Problem.** A restore of 500,000 sanctions outlasted the command timeout. The CLI sent it again, and the second
commit erased acknowledged bans. "Repeating a command is harmless" holds only if nothing is committed in between:
a retried ban also undoes an unban. Options were compared by reasoning, and only the last was built.

| Option | Verdict |
|---|---|
| A longer timeout | Needed for a true exit status, so timeouts now grow with the size. A lost response still repeats the commit |
| Keys in the leader's memory | Lost in the election that causes the retry |
| A precondition on the epoch | The solver commits twice a second, so it would nearly always fail |
| A receipt in the command's own delta | Chosen. The compare-and-swap on the epoch makes the check and the commit atomic |

Expiry by age alone fails for a controller that is suspended with an unread request. So the newest 65,536 receipts
stay whatever their age, and those of restores never expire. A restore carries the current receipts over.

Stored deltas name the digest of their base. The new tables therefore add their digests to the old one, which
leaves it unchanged while they are empty.

## A backup of another deployment

Restoring the members replaced every address with a dead one. Never restoring them would lose added mixers after a
wipe. Merging needs rules for clashing IDs, sites and addresses. Chosen: the backup's sites and members apply as a
whole if they include every reachable server at its present address, and otherwise not at all.

## A kick and the backend's clock

A kick compared the token's `issued_at` with the controller's clock, so a backend 5 s ahead escaped it.

| Option | Verdict |
|---|---|
| A margin | Refuses the next login for as long, and fails beyond it |
| The newest `issued_at` of any player | One signing host with a wrong clock turns every kick into a ban |
| The leader's listener table | Empty after an election, and lacks a player who is reconnecting |
| Mixers report the player's tokens that they saw before the kick's epoch | Chosen. They also know when those expire, so the kick can |

The cost: no clock-free rule can tell whether a token that was never used predates the kick. The backend can say so
with `issued_before_ms`. A mixer that learns of a kick late may also end a login from the following 10 s.

Wrong at first: without that parameter, unused tokens were accepted, although 0.1.0 refused them. The controller's time
is the default again, in addition to the reports. So each kick is stored for 48 hours, and a backend whose clock is
behind must pass the parameter or wait, as in 0.1.0.

## Large tables

One hash table rehashed at 917,504 entries on the media thread, and snapshots were decoded, applied and sorted there
too. Tables now have 256 copy-on-write shards, which also makes a copy of the map a snapshot for another thread.

Measured once each on a busy 32-core host: three local sites, three clients, 917,400 sanctions. The figure is the
longest response of the leader to `GET /v1/controller`, polled every 5 ms.

| During | 0.1.0 | With shards and tasks |
|---|---|---|
| The restore | 379 ms, and all 3 clients failed over | 291 ms, no failover. 65 ms once the leader also built the map in a task |
| 299 bans across the old rehash | 70 ms | 20 ms |
| 8 concurrent backups | 695 ms | 10 ms |
| 64 nested bodies of 1 MB | 3,054 ms | 11 ms, by a 16 KiB limit alone |

Following controllers applied a restore on their event loop until `large-maps.md`.
