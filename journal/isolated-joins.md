# An isolated mixer passed joins on unchecked (check-notices-3, K52)

A model-run tester cut one mixer of a full cluster off from its peers, and got 47 to 58 listeners for a limit of 24.

**Cause.** The mixer's listeners left for peers whose excess it could not learn. So it was empty again, and admitted more.

**Fix.** Each listener who leaves for an unreachable mixer counts against the join limit, and the withheld count cannot fall, until 1 s after the isolation.

**Cost.** After a whole join limit has passed through it, an isolated mixer refuses joins even if the cluster has room.

**Test.** `CapacityLimitTest.AnIsolatedSitePassesOnNoJoins` (37 listeners before). The tester's script has 24, with and without `--control`.

The rest of K52 is open without an attempt: with a configured capacity that is too high, the measured one lags a surge of joins.
