# One broken link silenced neighbours with fewer than three sites (ownership-4)

- **Found by** a model-run tester: with one site of three mixers and one cut link, 11 of 20 listeners lacked a speaker at 4 m.
- **Cause.** Relays were selected by site, and never in the site of either end.
- **Fix.** A link without a relay in a third site takes another mixer in the site of either end. No message says which of them
  reaches the peer, so each end tries a random one every 500 ms while the peer is unreachable, and keeps one that works.
  With three or more sites, a mixer that reaches no mixer of the peer's site still counts as cut off from it, since the delays
  that placement uses come from direct paths.
- **Test.** `NeighborRelayTest` in tests/routing/neighbor_relay_test.cc.
