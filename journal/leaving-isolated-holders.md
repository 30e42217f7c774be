# Clients stayed on an isolated holder (record6-2, client6-4)

Model-run testers found both on real processes.

**A join whose token listed only the isolated site** (fixed) stayed there, although it reached the majority. The holder's partial directory named
the other mixers, but a client probed those only once it had no holder. It now probes one of each site for which it has none.
`JoinLeavesAnIsolatedSiteThatIsTheOnlyOneOfItsToken` failed before.

**A client whose UDP reaches only the isolated site** (open) never tries TLS to the others, because its holder's answers confirm UDP.
Ignoring those answers was rejected on paper: in every ordinary partition, all clients of the isolated site would send each packet twice and
open TLS connections to it at once. A fix needs a transport for each mixer, and was not tried. Test: `LeavesAnIsolatedHolderForMixersThatNeedTls`.
