# Refusals "beyond 0 m"

A model-run tester's `plaza-point` run had 15,374 `refused_among_nearest`. There were two causes.

**Mixer.** With over 256 candidate voices, `VoiceLimiter` ranked them by distance minus the speaker's possible travel, and took any boundary
within the radius for a tie. Distant speakers with high speed limits then displaced the nearest ones. Now only equal distances are a tie,
and the speaker index decides it. Otherwise the limiter keeps every voice that may be within the radius, which costs more mixing in a
crowd that is denser than its margins.

**Checker.** On one point no distance separates the nearest 32 from the rest, so every refusal is a violation. A change that judged
such ties by the played frames (013fd48) was undone: a model-run review found that it passed unchecked listeners without evidence,
and took one played frame for a whole notice. So that false alarm remains.
Mixing every tied voice was rejected without a run: a crowd on a spawn point would have no limit.

**Tests.** `OverloadTest.KeepsTheNearestVoicesAmongHundredsWithHigherSpeedLimits`, `OverloadTest.BreaksATieRegardlessOfTheSpeedLimits`.

**Rerun.** The tester's command, once on real processes: no `refused_among_nearest`. It still has 15,274 `pair_gap` (216,415 before) and
`excess_loss`, on a mixer that refuses 63% and loses 5% of the frames. That loss was not traced.
