# A kick time in seconds, and a duplicate client address, were accepted

**Found by** a model-run review.

| Input | How it showed | Fix |
|---|---|---|
| `issued_before_ms` in seconds | Status 200, with a revocation time in 1970, so no unused token was refused | Status 400 below 10^11 |
| The same in microseconds, or far in the future | Status 200, with a revocation time that covers the player's later tokens too | Status 400 from 24 hours after the controller's time |
| A mixer with another one's client address | Status 200, although clients can reach only one of them there | Status 400, which names the other member. Extra addresses count too |

**Cause.** Only the integer's range and `peer_address` were checked.

The bounds are wide, because a refused kick is worse than a slightly wrong one: a backend whose clock is off by a time zone still kicks, and so does a late retry.
Only an address that the member does not have yet is checked. So stored maps, backups and `[[members]]` with duplicates open, and their members can be changed.

**Cost.** To move an address to another mixer, first remove or readdress the old one.

**Tests.** `AdminApiTest.RefusesAKickTimeInAnotherUnitOrFarInTheFuture` and `CommandPlannerTest.RefusesAClientAddressOfAnotherMixer`, which failed without the checks,
and for the opposite case `RestoresAndUpdatesMixersWithOneClientAddress`.
