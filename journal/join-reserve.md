# Waiting joins took the failover reserve (overload-1)

A model-run tester restarted the mixers of a full cluster one at a time. With a join limit of 24 and a capacity of 36, it had 56 listeners
after six restarts.

**Cause.** Each mixer limited only its own count. A restarted mixer is empty, so waiting joins filled it while the survivors kept its
former listeners. Handovers did the same without a fault (29 for 24, in virtual time). The failover share also counted sites that were down.

**Fix.** Mixers advertise their join limit minus their reservations. `ComputeWithheldCount` spreads the negative balances evenly over the
positive ones. That level does not change when a mixer admits a join, so stale advertisements cannot admit the same room twice. A mixer that
starts with an inhabited map waits for its peers' balances, for 1 s at most.

**Failed attempts.**
- Waiting at every start refused the first joins of a new cluster, and broke three system tests.
- One join too many remained after a restart. Prompter advertisements, and counting only reachable peers, did not remove it. Handovers had
  reserved the whole room, so nothing was withheld, and a join took a reservation that ended between two updates. A mixer without room now
  stays closed until its next update.

**Cost.** Fewer joins while a site is down (12 instead of 18 in the test). Up to 10 advertisements a second for each peer instead of 2,
while an excess moves. A change by which the checker accepted an empty mixer's refusal while the cluster was full (e87c3bc) was undone:
a model-run review found that it also excused refusals without any excess. So the checker can flag a right refusal.

**Tests.** `CapacityLimitTest.*`, `ComputeWithheldCountTest.*`.
