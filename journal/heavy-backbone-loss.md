# Unexcused gaps at 85% of loss between two sites (a lead of overload4): open

A model-run tester simulated a room of 8 on London and Washington with the fault `lose,city:busiest,85`. The checker reported `pair_gap` and `excess_loss`.

It repeats in 8 of 150 seeds of 18 s. In the gaps that were read, a listener lacks 11 or 12 unexcused frames, mostly of a speaker on the other mixer of
its own site, 2 to 3 s after the fault begins. No seed had another violation. The fix for overload4-3 does not affect it.

The cause was not traced, and no fix was tried. The checker gives most of these pairs a route of 79 ms, which suggests that the players were moving between the sites.

`BackboneLossKnownIssueTest.HeavyLossCausesNoUnexcusedPairGap` searches the seeds for the first gap.
