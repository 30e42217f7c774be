# Dashboard queries and drawing

**Problem.** The page must stay responsive with 200,000 players, and must not slow the solver.

**Where queries run.** The listener table belongs to the solver's thread. Queries run there between
solves, at most 8 pending, so nothing is copied or locked. A published copy was not built: it would
cost about 26 MB of copying per solve even when nobody looks. The price is that a query waits for a
running solve. At 200,000 players on a loaded machine, `explain` took 13 ms at the median and 516 ms
at worst (measured). The page redraws its last response while it waits.

**Drawing.** The first version divided each locale into one stripe per site and drew crowds as white
circles of up to 18 pixels. I had assumed that most locales have one or two owners. Under `deadline`,
none has a single owner, so the screenshot was a field of thin stripes, with towns as white patches.
A locale now has the tint of its largest site and a thin bar of all shares, and a crowd's radius is
bounded by its cell.

**Delay by city pair.** Clients report only how many speakers are over budget. Reporting which ones
would grow with the square of a crowd. The controller instead estimates a sample of pairs from the
measured link delays, and labels the result as an estimate.
