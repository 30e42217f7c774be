# Clients lacked the list of reserve mixers (overload4-6)

**Found by** a model-run tester. After five of a site's six mixers were killed, 7 of 8 players never found the sixth.

**Cause.** An isolated mixer sent no `ReserveMixers`, and no mixer did in a lease's first second.

**Fix.** Isolated mixers send them too, and a join gets the first 32 with its first plan. Further parts still follow once a second.

**Tests.** `ClientsThatJoinAnIsolatedSiteLearnItsMixers` and `TheFirstReservesFollowTheFirstMix`, which failed before the fix.
A first attempt used `AdmissionState::is_joining`, which the lease's start has already cleared.
