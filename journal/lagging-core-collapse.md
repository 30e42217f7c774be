# A core that lagged in a cheer never caught up (K49)

**Found** in real runs of `plaza` with 4,000 players on one mixer of 16 threads. Seven of eight had violations, at capacities from 2,000 to 2,912.
A private build logged each core's lag, skips and page faults every 100 ms. Most cores kept up, while about four ran at 10 to 60% of real time until the cheer ended.

**Causes.**

1. Cores shared the last 8 decoded frames of a speaker, which is 160 ms, but may lag by 200 ms. A core beyond that decoded the whole crowd alone, and fell further behind.
2. With 2,000 players, 12 cores were in use. The cheer made the balancer add four, and 12 sources moved about 120 listeners to each within 200 ms. Late imports need backlogs, which add to the lag.
3. With 2,912 players, even the other cores were fully busy at the lowest voice limit. The formula had predicted 75%.

**Fixes.** Cores share 16 frames. A core imports at most four listeners in each poll, and none while it is behind. A crowd's player takes 2.7e-4 of every core
instead of 1.8e-4, which gives a load of 1 at 2,912.

| Build (measured, 32 idle cores with AVX-512) | Capacity | Lost without an excuse (%) |
|---|---|---|
| Before | 2,912 | 1.7, 7.5 |
| | 2,000 | 4.4 |
| 16 frames | 2,912 | 0.49, 0.13 |
| | 2,000 | 2.6 |
| Also the import quota | 2,000 | 0.012 |
| | 2,158, the new default | 0 |

**Wrong guesses.** Reports of stale omissions seemed to sustain the long polls, but the profile was flat. The page faults were a symptom: frames that were decoded again.

**Tests.** `DecodeQueueTest.CoreWithTheLongestLagDecodesNothingAgain` and `MultiCoreTest.NoListenerMigratesToACoreThatIsFallingBehind` fail without their fixes.

**Cost.** Twice the decoded frames for each speaker, slower migrations to a busy core, and a default of 2,158 listeners instead of 2,912.

**Open.** On new seeds and another host, three runs lost under 0.05%, but two violated `covered_share`, although [one cause](late-join-notices.md) was fixed.
They were not traced. The simulated run does not show it, so there is no test. The largest valid plaza over 12 sites was not run.
