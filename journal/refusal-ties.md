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

## The checker's false alarm (open)

**Simulated,** with `--simulate --cpu-delay --scenario plaza-point --players 600 --seconds 8 --settle-seconds 3 --seed 3 --sites Frankfurt
--mixers-per-site 1 --threads-per-mixer 1 --capacity 2000` and a throttle to 99% at 1 s. The run is valid, and has 13,107 `refused_among_nearest`
("beyond 0 m" in the printed examples), 68,695 `pair_gap`, `excess_loss` and no `unexplained_omission`. It refuses 30.42% of the frames, and 30.54% count as unexcused,
because a rejected notice excuses nothing. The other 0.12% were not traced. With 400 players and a throttle to 80%, nothing is refused and the run passes.

On a tie the mixer keeps the same voices in each mix (`RefusesTheSameSpeakersOfACrowdAtOneDistance`), but the checker counts only speakers strictly nearer than the notice's distance.
No second fix was tried after 013fd48. A right one must count the played speakers at each instant of a notice, and only checked listeners have that evidence.

**Test,** expected to fail: `NoticeCheckKnownIssueTest.AcceptsARefusalAmongTiedSpeakersIfOver32ArePlayed`.

## Performers during refusals (no bug found)

A model-run tester had left this untested. `PerformerOverloadTest.MixesEveryFrameOfPerformersWhoStartDuringRefusals` overloads an engine with 300 speakers
who are spread out or tied. Two performers then start, at the crowd's far end and at 38 m. Their frames are all mixed, and none of an ordinary speaker
beside the first. No run on real processes was made, because traces have no performers.

The test's first version added the performers after 2 s, and none was heard: the harness then sends all their earlier frames at once. A third crowd, 0.1 mm apart,
was removed: the performers were mixed, but so was the ordinary speaker, who was within the margins.
