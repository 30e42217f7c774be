# A crowd's handover across a cut link loses 800 ms (open)

**Found by** a simulated sweep, in the crowd schedule 880000603. London released listeners to Tokyo while that link was cut and Washington, the relay,
dropped packets. The successor never started, and the clients failed over after 800 ms. The loss had notices.

**Cause.** Not confirmed. Probably a crowd's resume point does not fit into the client's copy of the release.

No fix was tried, for lack of time. `RandomFaultsKnownIssueTest.CrowdHandoverAcrossACutLinkCausesNoPairGap` replays the seed.
