# Failover and handover among the last running mixers (ownership-1, ownership-5, ownership-6, record-3)

- **Found by** model-run testers, on real processes.
- **Symptoms.** A player who joined the last running site never failed over to that site's other mixer. There, SIGTERM handed
  over nobody and waited for 30 s. A drained mixer refused failovers although no other mixer ran.
- **Causes.** The survivors of most sites count as isolated. An isolated mixer sent no directory, and never reported itself
  ready, so a client took it as a successor only from a smaller partition. A draining mixer refused every attachment, and was
  in no directory.
- **Fix.** An isolated mixer sends a partial directory, which only adds alternates. Readiness no longer includes isolation,
  which the client knows anyway, and a draining holder's plan permits a ready successor of the same partition. A draining
  successor is never ready, so two draining mixers do not trade a listener. Directories list a draining mixer as an alternate,
  and it admits a client that says that it has had no emission for 500 ms. It hands that client over again when it can.
  The directory's digest now covers addresses too.
- **Rejected.** Admitting only while the draining mixer reaches no other: the client's view decides, and may differ.
- **A new bug on the way.** Once clients knew their neighbour, each held a listener's reservation there for a handover that
  could never happen, which failed `CapacityHoldsWhileMostSitesAreDown`. `CanSucceedHolder` excludes such a standby.
- **Replaced test.** In `PartitionIsReportedForAsLongAsItLasts` both players now met on one mixer and heard each other, so no
  notice was due. The test now confines each to its site, and asserts that nothing is heard.
- **Tests.** `LastSiteTest.*` in tests/system/last_site_test.cc.
