# Joins refused without load in random schedules (open)

Model-run sweeps reported `join_refused_without_load`, about once in 1,000 seeds of `--random-conditions`. The [isolated mixers' join limit](isolated-joins.md) was suspected, wrongly.
Traces of 860000890, 880001263 and 880001485 showed two older rules.

| Cause | Why it stays | Test |
|---|---|---|
| A starting mixer refuses joins for 1 s unless every other mixer has advertised its load | Its former listeners may exceed the others' limits. Without the wait, each restart admits a further join limit into a full cluster | `RestartedMixerRefusesNoJoinWhileAPeerIsDown` |
| A host over four times slower than its peers closes at 25% of utilization | A burst of speech would overload it. It closes only if the others have room | `SlowMixerRefusesJoinsOnlyUnderLoad` |

The checker reported no join that stayed refused for 2 s in these seeds. No fix was tried.
Scripted throttles of 8 to 20% closed a mixer, but none gave the violation, so the second test replays 880001263.
