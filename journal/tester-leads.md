# Leads and rows that needed no change

Model-run testers left these leads without a run. The others became bugs with entries of their own.

| Lead | Result |
|---|---|
| An epoch file of another deployment freezes the map | Confirmed. It looks exactly like a store that has lost data, so controllers stop and say so. The documented restore keeps every change: `MixerDiskTest.RestoreKeepsEveryChangeAfterAnEpochFileOfAnotherDeployment` |
| The stereo encoder cancels a 4 kHz tone from behind | Not reproduced. Simulated with Opus at 0.6, 2, 4 and 6 kHz from 72 directions, an ear gets 3 dB more to 10 dB less than from the front: `DirectionTest` |
| `admin backup` overwrites a file that it cannot decode | Intended: a damaged backup cannot be restored, and would otherwise stop every later backup |
| Copying `config.toml` again renews a forgotten `lost_members` | True (read). It expires again when that member answers, and the runbook says to delete the line. A loss needs an old disk too, which is K1 |
| The API accepts a capacity above the configuration's limit | A tester ran 2^32 - 1 without harm, since the measured capacity applies |
| A client that stays `CONNECTING` gets no `INCOMPLETE` meanwhile | Confirmed, and open; no fix was tried. The whole time is reported at the first mix or the disconnect, instead of within 3 s: `CompletenessMonitorKnownIssueTest.ReportsAnUnfinishedJoinWithinThreeSeconds` |

| Row | Result |
|---|---|
| K9 | `EpochFence` prevents the inferred cause. No later run has had an `epoch_regression` without saturation |
| K26 | Untraced. A mixer once died without a log line. That has not been reproduced, so it has no test |
| K30 | The simulator is too slow for 200,000 players. That limits a tool, and the README claims nothing for that size |
| K62, K63 | Open: `DelayKnownIssueTest.FeasiblePairsMeetTheBudget`. In simulation the misses are within 0.3 points of the limit that one site for each listener allows, so no logic error is indicated. The rest is host stalls, full sites and returns after faults. `deadline-policy.md` and `returns-after-outages.md` have the attempts |
