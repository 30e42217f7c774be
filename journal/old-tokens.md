# Old tokens, and a holder whose clock is behind

A model-run tester of ownership left both leads without a run. The results are simulated.

**A token used two minutes after it was minted** causes no wrong position: `PlayerWhoHasMovedForTwoMinutesSinceTheTokenIsHeardAtItsPosition`.

**A holder whose wall clock stayed over 10 minutes behind** renewed the ticket too late. With 30 minutes, the other mixers refused the failover.
Mixers now advertise their wall time with their capacity, and a holder renews by the later of its own time and its peers' median.
`LoginOutlastsItsTokenOnAHolderWhoseClockIsBehind` failed before. `TicketLifetimeTest` bounds the cost: if most peers' clocks are ahead, tickets last up to 24 hours longer.
The fix needs most of a holder's reachable peers to have the right time.

Two options were rejected on paper. Renewals by the standby would be replaced by the holder's, because the client cannot read a ticket's expiry.
The leading controller's time is one clock, and often that of the holder's own host.
