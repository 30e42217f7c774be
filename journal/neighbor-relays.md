# One broken link silenced neighbours with fewer than three sites (ownership-4)

- **Found by** a model-run tester: with one site of three mixers and one cut link, 11 of 20 listeners lacked a speaker at 4 m.
- **Cause.** Relays were selected by site, and never in the site of either end.
- **Fix.** A link without a relay in a third site takes another mixer in the site of either end. No message says which of them
  reaches the peer, so each end tries a random one every 500 ms while the peer is unreachable, and keeps one that works.
  With three or more sites, a mixer that reaches no mixer of the peer's site still counts as cut off from it, since the delays
  that placement uses come from direct paths.
- **Test.** `NeighborRelayTest` in tests/routing/neighbor_relay_test.cc.

## A relay that did not reach the peer (core3-2)

- **Found by** a model-run tester: with three sites and two broken links of one mixer, neighbours heard nothing for 8 to 25 s.
- **Cause.** The delay matrix says only that some mixer of the relay's site reaches some mixer of the peer's, and no other relay was tried.
- **Fix.** Once both paths of a link have failed, it tries the mixers of all three sites as above, until the direct path returns.
- **Test.** The two topologies with three sites in `NeighborRelayTest`, which failed before.
