# Gaps over 2 s with stale positions (K45, parts of K43, K44 and K73; open)

Simulated sweeps found these. In each traced gap of K44, K45 and K73, the only speaker stands less than its stale margin inside the range.

**No site has fresh positions (K44, K73).** In conditions 76000182, the pair is 39.15 m apart, and the pose is 438 ms old.
A speaker who stood still and one who has since left the range give the mixer the same input. Mixing breaks the range for the second,
and omitting gives the first a gap, so no fix keeps both promises. The frames are omitted, with notices.
Test: `StalePositionKnownIssueTest.HasNoLongGapWithStalePositions`, which replaces a pinned seed.

**A site has them, but the move is late (K45).** Conditions 110000104, 72000916 and 72006297 pass now, with no known fix. In 71008649, 72005803 and
110004561, a site with a controller had just been killed. With a working controller, the gap ends in time (`PlacementEndsTheGapAtASiteWithFreshPositions`).

I let the lease holder estimate each site's stale margin, and redirect a listener who would hear nobody at its assigned site.
All three seeds and 500000711 still failed, and the gap of 71008649 grew by 150 ms. The scripted test still lost 200 of 200 frames.
I had no time to trace why, and removed the change.
Test: `StalePositionKnownIssueTest.HasNoLongGapAtTheEdgeOfTheRangeWithoutAController`.

**`no_required_frame` (K43).** Five of its seven seeds pass, with no known fix. In the other two, the trace shows a holder that fails during a join:
conditions 120005715 (paused, 2,349 ms) and crowd 120001066 (wiped, 2,152 ms). I attempted no fix of my own.
`LeaseScriptKnownIssueTest.HasNoLongGapAfterCombinedFaults` is the test of that class.
