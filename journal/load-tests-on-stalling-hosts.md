# Load tests that failed on a stalling host (K91)

**Found** by CI. `RealProcessesSurviveTheLossOfACityAndTheRecordReplays` and `TwoHostsGiveOneReport` exited with status 3: no violation,
but datagrams were 10 to 18 ms late at p99. In another run, `AreCaughtOnRealProcesses` missed `drops_bursts`.

**Cause.** The hypervisor, which wakes a halted virtual core late. Measured with three concurrent 40-player runs on an otherwise idle machine:

| Cores | Lateness at p99 |
|---|---|
| All 32 | 6.5 to 8.0 ms |
| Four each | 4.4 to 4.8 ms |
| Four each, with a spinning thread of idle priority on each | 0.5 to 0.9 ms |
| Four each, with all 32 busy at idle priority (16% steal time) | 9.2 to 10.2 ms |

The checker also excuses loss during a stall of any core that the run may use, so stalls of 32 cores can hide a planted loss. That cause of the miss is inferred: its report was not kept.
A wrong guess was that concurrent runs reserve the same cores: runs under 1,000 players reserve none.

**Fix.** These tests run alone (the label `serial`), on four cores that do not halt (`SpinningCores`). The last row shows that no test can rule out a late host, so they no longer assert its quality:

- `CommandTest` still fails on any violation, valid run or not. It accepts status 3 only if the sole reason is lateness, no datagram was dropped, and the lateness at p99
  is within the longest stall that the independent probe threads saw. On a host that does not stall it is the same test as before.
- `AreCaughtOnRealProcesses` still needs every fault to be caught. A miss fails at once, unless the host stalled for over 20 ms in that run and the fault is one of the five that a stall excuses; then it gets up to three more runs.

The load test's own limits are unchanged. **Cost:** about two minutes of CI.

A model-run reviewer checked the change, and narrowed the repeats to those five faults. With every process stopped for 150 ms in each second, `CommandTest` still fails; in every fifth second, it passes.

## Five other real-time tests

By reading, a stall could fail these. None was seen to.

| Test | Dependence | Change |
|---|---|---|
| `MeasuresMoreUtilizationWhileTheNodeIsBusy` | A stall lowers the busy sample, or raises the idle one | Each sample must reach the measured busy share, instead of 0.5. One of three idle samples must be under 0.1, instead of one of one under 0.5. Two mutations of the loop fail it |
| `RejoinDoesNotSpreadTheLeadersCorruptDatabase` | One request with a timeout of 1 s had to name a leader | It is repeated |
| `ReachTest.*FailsOver` | The listener could have left the mixer before its pause | The test first waits for it to be there. The gap's limit stays 2 s, so a stall of about 1.7 s still fails it |
| `ClientReturnsToUdpWithinSeconds` | A stall counted towards the 6 s | One poll counts as at most 500 ms. Two earlier stalls that each cause a fallback would still delay the return by design |
| `SpeechFromAnotherMixerHasDirectionAttenuationAndRange` | The speaker could join the listeners' mixer first | Its token names only the other mixer. `SiteNameSelectsTheMixerInAnyLetterCase` checks the selection |

The last four rows passed three times each with all processes stopped for 400 ms about every 3 s.
