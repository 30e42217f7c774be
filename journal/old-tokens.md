# Old tokens, and a holder whose clock is behind

A model-run tester of ownership left both leads without a run. The results are simulated.

**A token used two minutes after it was minted** causes no wrong position: `PlayerWhoHasMovedForTwoMinutesSinceTheTokenIsHeardAtItsPosition`.

**A holder whose wall clock stays over 10 minutes behind** renews the ticket too late (open). With 30 minutes, the other mixers refuse the failover.
No fix was tried. Renewals by the standby would not suffice, because the holder's later ticket replaces them, and the client cannot read a ticket's expiry.
Test: `LoginOutlastsItsTokenOnAHolderWhoseClockIsBehind`.
