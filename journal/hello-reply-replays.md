# A replayed HelloReply kept a client off TLS (client2-4)

**Found by** a model-run tester, who replayed one genuine reply from another address while UDP was blocked.

**Cause.** A reply counted as an answer, a round trip and a referral before the replay check, which an unknown source skipped.

**Fix.** [Only fresh replies confirm a transport](transport-selection-by-authentic-replies.md). That change also fixes client2-10,
where a removed mixer's refusals stopped host name lookups. `ReplyFilter` now counts and drops a repeated reply, or one older than
10 s, before anything reads it.

**Tests.** `ClusterTest.ClientCountsReplayedHelloReplyFromAnyAddress` and `SiteProberTest`.
