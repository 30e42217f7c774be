# Wrong clock offsets on new links (K7, K11)

**Found by** model-run sweeps and overloaded load tests: voices up to 0.5 m beyond the range, wrong gains, and wrong `over_budget` estimates.

## K7: the delay changes during the first exchanges

None of the six recorded seeds still showed it, so two `ClockSync`s ran on scripted links instead, 1,500 random ones for each row below.

**Cause.** An exchange that straddles the change is asymmetric, and its round trip is shorter than all later ones. The estimator trusts the
shortest round trip, so it only slewed towards the right offset, at 2 ms a second. Earlier fixes handled single orders of events.

**Fix.** An offset is unconfirmed until the delays have been constant over two exchanges that do not overlap. These cannot both straddle a change,
so their offset is adopted. Under jitter, a further window of 1 s decides. Cost: a delay that becomes asymmetric before then shifts the offset.

| Links whose error, over 6 ms or 8 ms with jitter, outlasts the change and three round trips by 2 s (by 0.7 s) | Before | Follow every estimate until confirmed | Kept |
|---|---|---|---|
| The delay rises | 20 (28) | 2 (10) | 0 (0) |
| It falls and rises again | 53 (55) | 19 (24) | 0 (0) |
| It rises, with 5 to 40 ms of jitter | 31 (63) | 2 (11) | 1 (66) |
| Only that jitter | 0 (0) | 1 (13) | 1 (3) |

Dropping the older rule for a straddling second exchange raised the 66 to 103, so it stays.

**Tests.** The three `ClockStartupTest.CorrectsTheOffset...ADelay...` tests.

## Open: the time before the correction, and K11

Until a clean exchange has completed, about three round trips after the change, the offset is still wrong by up to half of the change.
K11 is the longer form: an end that sends every packet late. Packets that take 310 ms one way and 10 ms back give both ends exactly the
stamps of a 160 ms link between clocks that are 150 ms further apart. No estimator of one link can tell the two apart. The offset is corrected
within 100 ms of the first timely packet (`CorrectsTheOffsetOnceAStarvedEndSendsInTime`).

A fix needs the true send times. The client library reads its clock as it sends, and so do mixers for their clients' packets since
[late-mixes.md](late-mixes.md). What remains is a wait after the stamp: in a descheduled thread, in the kernel, or in a late load generator.
`ClockStartupKnownIssueTest.OffsetIsRightWhileAnEndSendsLate` is expected to fail.
